"""An event loop in a background thread, and the threads that run blocking handlers for it."""

import asyncio
import inspect
import threading
from collections import deque
from collections.abc import Callable, Coroutine
from concurrent.futures import Executor, Future
from contextvars import Context, copy_context
from typing import Any, TypeVar, TypeVarTuple

from ._errors import ClosedError
from ._thread_pool import ThreadPool
from ._transport import MAX_BATCH_ITEMS

_T = TypeVar("_T")
_Ts = TypeVarTuple("_Ts")

_MAX_RESOLVER_THREADS = 8


class _BatchingEventLoop(asyncio.SelectorEventLoop):
    """Is woken once for all callbacks that other threads add before it runs.

    The standard loop writes to a socket for each, which hands the GIL to another thread.
    """

    def __init__(self) -> None:
        super().__init__()
        self._batch: deque[tuple[asyncio.Handle, Callable[[], object]]] = deque()
        self._is_batch_scheduled = False
        self._resolver_pool = ThreadPool("zoweave-resolver", _MAX_RESOLVER_THREADS)

    def run_in_executor(
        self, executor: Executor | None, func: Callable[[*_Ts], _T], *args: *_Ts
    ) -> asyncio.Future[_T]:
        """The default executor would resolve no host name after the main thread has returned."""
        return super().run_in_executor(executor or self._resolver_pool, func, *args)

    def close(self) -> None:
        self._resolver_pool.shutdown(wait=False)
        super().close()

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


class _ApplicationFuture(Future[_T]):
    """Has the result of source. A callback that would run on loop_thread runs in pool."""

    def __init__(self, source: Future[_T], loop_thread: threading.Thread, pool: ThreadPool) -> None:
        super().__init__()
        self._source = source
        self._loop_thread = loop_thread
        self._pool = pool
        source.add_done_callback(self._copy_result)

    def cancel(self) -> bool:
        return self._source.cancel()

    def add_done_callback(self, fn: Callable[[Future[_T]], object]) -> None:
        add_callback = super().add_done_callback

        def dispatch_callback(_: object) -> None:
            if threading.current_thread() is self._loop_thread:
                # A finished future calls fn at once, and logs its exception.
                self._pool.submit(add_callback, fn)
            else:
                fn(self)

        add_callback(dispatch_callback)

    def _copy_result(self, source: Future[_T]) -> None:
        if source.cancelled():
            super().cancel()
            self.set_running_or_notify_cancel()
        elif error := source.exception():
            self.set_exception(error)
        else:
            self.set_result(source.result())


class LoopThread:
    def __init__(self) -> None:
        # Threads start on demand, so the servers' concurrency is the real limit.
        self.handler_pool = ThreadPool("zoweave-handler", MAX_BATCH_ITEMS)
        self._callback_pool = ThreadPool("zoweave-callback", 1)
        self._loop = _BatchingEventLoop()
        self._is_stopped = asyncio.Event()
        self._thread = threading.Thread(target=self._run_loop, name="zoweave", daemon=True)
        self._thread.start()

    def start_coroutine(self, coroutine: Coroutine[Any, Any, _T]) -> Future[_T]:
        if self._is_stopped.is_set():
            coroutine.close()
            raise ClosedError
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)

    def start_function(self, function: Callable[[*_Ts], None], *arguments: *_Ts) -> None:
        """Does not wait. The function runs before anything that this thread starts later."""
        if self._is_stopped.is_set():
            raise ClosedError
        self._loop.call_soon_threadsafe(function, *arguments)

    def start_application_call(self, coroutine: Coroutine[Any, Any, _T]) -> Future[_T]:
        """The future's callbacks run on another thread than the loop's, so they may block."""
        future = self.start_coroutine(coroutine)
        return _ApplicationFuture(future, self._thread, self._callback_pool)

    def run_coroutine(self, coroutine: Coroutine[Any, Any, _T]) -> _T:
        if threading.current_thread() is self._thread:
            coroutine.close()
            raise RuntimeError("a blocking call on the client's event loop thread would deadlock")
        future = self.start_coroutine(coroutine)
        try:
            return future.result()
        finally:
            future.cancel()

    def run_function(self, function: Callable[[], _T]) -> _T:
        async def call_function() -> _T:
            return function()

        return self.run_coroutine(call_function())

    def start_handler(
        self, handler: Callable[..., object], *arguments: object
    ) -> asyncio.Future[object]:
        return self._loop.run_in_executor(
            self.handler_pool, copy_context().run, _call_handler, handler, arguments
        )

    def stop(self) -> None:
        if self._thread.is_alive():
            self._loop.call_soon_threadsafe(self._is_stopped.set)
            self._thread.join()
            self.handler_pool.shutdown(wait=False)
            self._callback_pool.shutdown()

    def _run_loop(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._is_stopped.wait())


def _call_handler(handler: Callable[..., object], arguments: tuple[object, ...]) -> object:
    try:
        result = handler(*arguments)
    except BaseException as error:
        if isinstance(error, Exception) and not isinstance(error, StopIteration):
            raise
        # An asyncio future refuses StopIteration, and SystemExit would end the event loop.
        raise RuntimeError(f"the handler raised {type(error).__name__}") from error
    if inspect.isawaitable(result):
        raise TypeError("the handler returned an awaitable; async handlers need AsyncClient")
    return result
