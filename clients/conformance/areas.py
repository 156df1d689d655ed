"""A federation of eight hubs in two areas, with a delay between the areas."""

import asyncio
import multiprocessing
import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

from federation import EXECUTABLE, Node, reserve_port, run_node, run_zoweave, wait_until

# A group of six can then have its majority in one area.
_HUB_COUNT = 8


@contextmanager
def run_areas(round_trip: float, cores: set[int]) -> Iterator[tuple[Node, Node, list[int]]]:
    """Yields a node in each area, and the hubs' process ids. round_trip is in seconds.

    This process and all that it starts then run on cores, except for the delaying proxy.
    """
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        ports, proxy_ports, admin_ports = (
            [stack.enter_context(reserve_port()) for _ in range(_HUB_COUNT)] for _ in range(3)
        )
        routes = dict(zip(proxy_ports, ports, strict=True))
        proxy = multiprocessing.Process(target=_run_proxy, args=(routes, round_trip / 2))
        proxy.start()
        stack.callback(proxy.terminate)
        stack.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores)

        hubs = [directory / f"hub-{index}" for index in range(_HUB_COUNT)]
        for index, hub in enumerate(hubs):
            run_zoweave(
                *("hub", "init", hub, f"--name={hub.name}", f"--operator={hub.name}"),
                *(f"--area=area-{index % 2}", f"--failure-domain={hub.name}"),
                f"--listen=127.0.0.1:{ports[index]}",
                f"--admin-listen=127.0.0.1:{admin_ports[index]}",
            )
        file, key = directory / "federation.json", f"--maintainer-key={directory}/maintainer.key"
        run_zoweave("federation", "init", file, key)
        run_zoweave("federation", "add-hub", file, *(hub / "hub.json" for hub in hubs))
        run_zoweave("federation", "sign", file, key)

        process_ids = []
        for index, hub in enumerate(hubs):
            (hub / file.name).write_bytes(file.read_bytes())
            far_indexes = range(1 - index % 2, _HUB_COUNT, 2) if round_trip else []
            addresses = ",".join(f'hub-{far}="127.0.0.1:{proxy_ports[far]}"' for far in far_indexes)
            variables = {"ZOWEAVE_LOG": "error", "ZOWEAVE_PEER_ADDRESSES": f"{{{addresses}}}"}
            process = subprocess.Popen([EXECUTABLE, "hub", "run", hub], env=os.environ | variables)
            stack.enter_context(process)
            stack.callback(process.kill)
            process_ids.append(process.pid)
        for hub in hubs:
            wait_until(partial(_is_hub_running, hub))
        first, second = (
            stack.enter_context(run_node(directory, index, directory / f"node-{index}"))
            for index in range(2)
        )
        yield first, second, process_ids


def _is_hub_running(hub: Path) -> bool:
    return subprocess.run([EXECUTABLE, "hub", "status", hub], capture_output=True).returncode == 0


def _run_proxy(routes: dict[int, int], delay: float) -> None:
    async def forward_data(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        loop = asyncio.get_running_loop()
        with suppress(OSError):
            while data := await reader.read(1 << 20):
                loop.call_later(delay, writer.write, data)
        loop.call_later(delay, writer.close)

    async def handle_connection(
        port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with suppress(OSError):
            hub_reader, hub_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(forward_data(reader, hub_writer), forward_data(hub_reader, writer))
        writer.close()

    async def serve_routes() -> None:
        for proxy_port, port in routes.items():
            await asyncio.start_server(partial(handle_connection, port), "127.0.0.1", proxy_port)
        await asyncio.Event().wait()

    asyncio.run(serve_routes())
