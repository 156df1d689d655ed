"""Waiting for a condition."""

import asyncio
import time
from collections.abc import AsyncIterator

from audit.settings import PROGRESS_TIMEOUT_S


async def repeat_until(condition: str) -> AsyncIterator[None]:
    """Yield until the caller leaves the loop, or raise after `PROGRESS_TIMEOUT_S`."""
    deadline = time.monotonic() + PROGRESS_TIMEOUT_S
    while time.monotonic() < deadline:
        yield
        await asyncio.sleep(0.1)
    raise TimeoutError(f"not true after {PROGRESS_TIMEOUT_S} s: {condition}")
