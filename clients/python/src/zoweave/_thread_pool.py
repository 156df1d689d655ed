"""Threads that still take work after the main thread has returned, unlike ThreadPoolExecutor's."""

import threading
from collections.abc import Callable
from concurrent.futures import Executor, Future
from functools import partial
from queue import SimpleQueue
from typing import Any, ParamSpec, TypeVar

_P = ParamSpec("_P")
_T = TypeVar("_T")


class ThreadPool(Executor):
    """Its threads start on demand, and do not keep the process alive."""

    def __init__(self, name: str, max_thread_count: int) -> None:
        self.unfinished_count = 0
        self._name = name
        self._max_thread_count = max_thread_count
        self._threads: set[threading.Thread] = set()
        self._jobs: SimpleQueue[tuple[Future[Any], Callable[[], object]] | None] = SimpleQueue()
        self._has_changed = threading.Condition()

    def submit(self, fn: Callable[_P, _T], /, *args: _P.args, **kwargs: _P.kwargs) -> Future[_T]:
        future: Future[_T] = Future()
        with self._has_changed:
            if len(self._threads) < min(self.unfinished_count + 1, self._max_thread_count):
                self._start_thread()
            self.unfinished_count += 1
        self._jobs.put((future, partial(fn, *args, **kwargs)))
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        self._jobs.put(None)
        with self._has_changed:
            if wait and threading.current_thread() not in self._threads:
                self._has_changed.wait_for(lambda: self.unfinished_count == 0)

    def _start_thread(self) -> None:
        thread = threading.Thread(target=self._run_jobs, name=self._name, daemon=True)
        try:
            thread.start()
            self._threads.add(thread)
        except RuntimeError:
            # The process is exiting or has too many threads. The job waits for an existing one.
            if not self._threads:
                raise

    def _run_jobs(self) -> None:
        while job := self._jobs.get():
            _run_job(*job)
            del job
            with self._has_changed:
                self.unfinished_count -= 1
                self._has_changed.notify_all()
        self._jobs.put(None)


def _run_job(future: Future[Any], function: Callable[[], object]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            result = function()
        except BaseException as error:
            future.set_exception(error)
        else:
            future.set_result(result)
