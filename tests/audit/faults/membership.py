"""Changes of the federation file, as docs/runbooks/change-the-federation.md describes them."""

import asyncio
import shutil
import signal

from audit.faults.context import Context
from audit.faults.restores import restore_process
from audit.harness.federation import FEDERATION_FILE, Federation, configure_process


async def change_federation(context: Context) -> None:
    """Add a hub, make it a cosigner, restore the home hub to before that, and remove the hub.

    One node and one other hub are cut off while the cosigner is replaced.
    """
    federation, random = context.federation, context.random
    agent = random.choice(federation.agents)
    home_hub = federation.home_hubs[agent.node]
    old_hub, absent_hub = random.choices([hub for hub in federation.hubs if hub != home_hub], k=2)
    backup = await home_hub.create_backup()

    new_hub = await federation.create_hub(f"hub-added-{federation.read_file()['version']}")
    await _publish_change(federation, "add-hub", str(new_hub.directory / "hub.json"))
    shutil.copy(federation.environment.directory / FEDERATION_FILE, new_hub.directory)
    await configure_process(new_hub, federation.hubs)
    await new_hub.start()
    await new_hub.call_until_success("/readyz")

    with federation.partition_network([absent_hub, random.choice(federation.nodes)]):
        await _publish_change(
            federation, "replace-cosigner", home_hub.name, old_hub.name, "--with", new_hub.name
        )
        await asyncio.sleep(context.draw_outage_s())
    await agent.rotate_keys()
    await restore_process(home_hub, backup)
    await federation.wait_for_lookup(agent, "verified")

    await _publish_change(federation, "remove-hub", new_hub.name)
    await new_hub.stop(signal.SIGTERM)
    metric = f"zoweave_federation_version {federation.read_file()['version']}"
    for process in federation.processes:
        await process.wait_for_metric(metric)


async def _publish_change(federation: Federation, command: str, *arguments: str) -> None:
    await federation.sign_change(command, *arguments)
    await federation.environment.run_command("federation", "publish", FEDERATION_FILE)
    federation.environment.add_record("federation", **federation.read_file())
