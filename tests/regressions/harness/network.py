"""Proxies that block or delay the links between processes."""

import asyncio
import socket
import threading


class Network:
    """One TCP proxy per (source, target) pair.

    A blocked pair is silent. A connection that lost bytes closes when its pair is unblocked.
    """

    def __init__(self):
        self.blocked_pairs = set()
        self.delays = {}
        # By pair: download_bytes_per_second, pause_interval_bytes and pause_seconds.
        self.download_limits = {}
        self.replaced_ports = {}
        self.tasks = set()
        self.loop = asyncio.new_event_loop()
        self.loop.set_exception_handler(lambda loop, context: None)
        self.servers = []
        self.thread = threading.Thread(target=self.loop.run_forever, daemon=True)
        self.thread.start()

    def start_proxy(self, pair, listen_port, target_port):
        async def close_when_unblocked(writer):
            while pair in self.blocked_pairs:
                await asyncio.sleep(0.05)
            writer.close()

        async def forward_bytes(reader, writer, limits, source_socket=None):
            byte_count = 0
            try:
                while (
                    data := await reader.read(1 << 14 if pair in limits else 1 << 18)
                ) and pair not in self.blocked_pairs:
                    if pair in limits:
                        # An autotuned buffer holds megabytes, which a slow link needs a minute for.
                        source_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
                        rate, pause_interval_bytes, pause_seconds = limits[pair]
                        pause_count, byte_count = divmod(
                            byte_count + len(data), pause_interval_bytes
                        )
                        await asyncio.sleep(len(data) / rate + pause_count * pause_seconds)
                    if delay := self.delays.get(pair):
                        await asyncio.sleep(delay)
                    writer.write(data)
                    await writer.drain()
            except OSError:
                pass
            await close_when_unblocked(writer)

        async def handle_connection(reader, writer):
            self.tasks.add(asyncio.current_task())
            if pair in self.blocked_pairs:
                return await close_when_unblocked(writer)
            try:
                upstream = await asyncio.open_connection(
                    "127.0.0.1", self.replaced_ports.get(target_port, target_port)
                )
            except OSError:
                return writer.close()
            await asyncio.gather(
                forward_bytes(reader, upstream[1], {}),
                forward_bytes(
                    upstream[0], writer, self.download_limits, upstream[1].get_extra_info("socket")
                ),
            )

        server = asyncio.start_server(handle_connection, "127.0.0.1", listen_port)
        self.servers.append(asyncio.run_coroutine_threadsafe(server, self.loop).result())

    def close(self):
        self.loop.call_soon_threadsafe(self.loop.stop)
        self.thread.join()
        for server in self.servers:
            server.close()
        for task in asyncio.all_tasks(self.loop):
            task.cancel()
        self.loop.run_until_complete(asyncio.sleep(0.01))
        self.loop.close()
