"""An event loop in a background thread, and the threads that run blocking handlers for it."""

import asyncio
import inspect
import threading
from collections import deque
from collections.abc import Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import Context, copy_context
from typing import Any, TypeVar, TypeVarTuple

from ._errors import ClosedError
from ._transport import MAX_BATCH_ITEMS

_T = TypeVar("_T")
_Ts = TypeVarTuple("_Ts")


class _BatchingEventLoop(asyncio.SelectorEventLoop):
    """Is woken once for all callbacks that other threads add before it runs.

    The standard loop writes to a socket for each, which hands the GIL to another thread.
    """

    def __init__(self) -> None:
        super().__init__()
        self._batch: deque[tuple[asyncio.Handle, Callable[[], object]]] = deque()
        self._is_batch_scheduled = False

    def call_soon_threadsafe(
        self, callback: Callable[[*_Ts], object], *args: *_Ts, context: Context | None = None
    ) -> asyncio.Handle:
        context = copy_context() if context is None else context
        handle = asyncio.Handle(callback, args, self, context)
        self._batch.append((handle, lambda: self.call_soon(callback, *args, context=context)))
        if not self._is_batch_scheduled:
            self._is_batch_scheduled = True
            super().call_soon_threadsafe(self._schedule_batch)
        return handle

    def _schedule_batch(self) -> None:
        # Cleared first, so that a callback which this loop misses schedules another batch.
        self._is_batch_scheduled = False
        while self._batch:
            handle, schedule_callback = self._batch.popleft()
            if not handle.cancelled():
                schedule_callback()


class LoopThread:
    def __init__(self) -> None:
        # Threads start on demand, so the servers' concurrency is the real limit.
        self._handler_pool = ThreadPoolExecutor(MAX_BATCH_ITEMS, "zoweave-handler")
        self._loop = _BatchingEventLoop()
        self._is_stopped = asyncio.Event()
        self._thread = threading.Thread(target=self._run_loop, name="zoweave", daemon=True)
        self._thread.start()

    def start_coroutine(self, coroutine: Coroutine[Any, Any, _T]) -> Future[_T]:
        if self._is_stopped.is_set():
            coroutine.close()
            raise ClosedError
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)

    def run_coroutine(self, coroutine: Coroutine[Any, Any, _T]) -> _T:
        future = self.start_coroutine(coroutine)
        try:
            return future.result()
        finally:
            future.cancel()

    def run_function(self, function: Callable[[], _T]) -> _T:
        async def call_function() -> _T:
            return function()

        return self.run_coroutine(call_function())

    async def run_handler(self, handler: Callable[..., object], *arguments: object) -> object:
        result = await self._loop.run_in_executor(self._handler_pool, handler, *arguments)
        if inspect.isawaitable(result):
            raise TypeError("the handler returned an awaitable; async handlers need AsyncClient")
        return result

    def stop(self) -> None:
        if self._thread.is_alive():
            self._loop.call_soon_threadsafe(self._is_stopped.set)
            self._thread.join()
            self._handler_pool.shutdown(wait=False)

    def _run_loop(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._is_stopped.wait())
