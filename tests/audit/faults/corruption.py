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
    process.start_generation()
    exit_code, output = await process.run_until_exit(3)
    process.add_record("damaged_run", is_sparse=True, exit_code=exit_code, output=output)
    await process.restore_backup(backup)
    await process.start()


async def _restore_damaged_backup(process: Process, source: Path, random: Random) -> None:
    """Probe that a restore changes nothing, or writes the same segments as from `source`."""
    directory, run_command = process.directory, process.environment.run_command

    def read_data(pattern: str) -> list[bytes]:
        return [path.read_bytes() for path in sorted((directory / "data").glob(pattern))]

    copy = shutil.copytree(source, source.with_name(f"damaged-{source.name}"))
    _flip_bits([max(copy.glob("segment-*"), key=lambda path: path.stat().st_size)], 1, random)
    previous_data = read_data("*")
    try:
        await run_command(process.role, "restore", directory, copy)
    except RuntimeError:
        subject, is_equal = f"refusing {copy} changes nothing", read_data("*") == previous_data
    else:
        segments = read_data("segment-*")
        await run_command(process.role, "restore", directory, source)
        subject, is_equal = f"{copy} restores the same rows", read_data("segment-*") == segments
    process.add_record("probe", subject=subject, expected=True, actual=is_equal)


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
