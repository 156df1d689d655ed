"""Damaged stores and backups, and their repair as docs/runbooks/repair.md describes it."""

import shutil
from pathlib import Path
from random import Random

from audit.faults.context import Context
from audit.harness.process import EMPTY_BACKUP, Process
from audit.settings import PROGRESS_TIMEOUT_S


async def corrupt_stores(context: Context) -> None:
    """Damage every data file of a hub and of a node throughout. Neither may start."""
    federation, random = context.federation, context.random
    for process in (random.choice(federation.hubs), random.choice(federation.nodes)):
        backup = await process.create_backup()
        await process.stop()
        assert backup.directory
        await _restore_damaged_backup(process, backup.directory, random)
        _flip_bits(_list_data_files(process.directory / "data"), 1000, random)
        exit_code, output = await process.run_until_exit(PROGRESS_TIMEOUT_S)
        process.add_record("damaged_run", is_sparse=False, exit_code=exit_code, output=output)
        await process.restore_backup(random.choice((backup, EMPTY_BACKUP)))
        await process.start()
        await federation.wait_until_ready()


async def flip_store_bit(context: Context) -> None:
    """Run a process under load with one flipped bit, which it may never read. Then repair it."""
    random = context.random
    process = random.choice(context.federation.processes)
    backup = await process.create_backup()
    await process.stop()
    _flip_bits([random.choice(_list_data_files(process.directory / "data"))], 1, random)
    # Damage to the last commit looks like a torn write, and so returns the store to an older state.
    process.generation += 1
    exit_code, output = await process.run_until_exit(3)
    process.add_record("damaged_run", is_sparse=True, exit_code=exit_code, output=output)
    await process.restore_backup(backup)
    await process.start()


async def _restore_damaged_backup(process: Process, source: Path, random: Random) -> None:
    def read_data() -> list[bytes]:
        return [path.read_bytes() for path in _list_data_files(process.directory / "data")]

    copy = shutil.copytree(source, source.with_name(f"damaged-{source.name}"))
    segment = max(copy.glob("segment-*"), key=lambda path: path.stat().st_size)
    _flip_bits([segment], 1, random)
    data = read_data()
    await process.environment.run_command(
        process.role, "restore", process.directory, copy, check=False
    )
    subject = f"the data is unchanged after a restore from {copy}"
    process.add_record("probe", subject=subject, expected=True, actual=read_data() == data)


def _list_data_files(directory: Path) -> list[Path]:
    paths = [*directory.glob("segment-*"), *directory.glob("redo-*")]
    return sorted(path for path in paths if any(path.read_bytes()))


def _flip_bits(paths: list[Path], bit_count: int, random: Random) -> None:
    """Flip `bit_count` random bits of each file, before its trailing zeros."""
    # The number of draws depends on the files, and must not affect the fault's later choices.
    random = Random(random.random())
    for path in paths:
        content = bytearray(path.read_bytes())
        length = len(content.rstrip(b"\0"))
        for _ in range(bit_count):
            content[random.randrange(length)] ^= 1 << random.randrange(8)
        path.write_bytes(content)
