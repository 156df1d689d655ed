# 5.5 The blocking Python client rejects its backlog after the main thread returns

State: fixed

## Found by

An independent model that tested the libraries.

## Symptom

A worker in another thread, or one that closed in `atexit`, failed every message without running a handler.

## Cause

`ThreadPoolExecutor` refuses work once the main thread has returned. The event loop's resolver of host names had the
same fault.

## Fix

Both use a small pool of daemon threads. If a handler runs at exit, the client closes and waits for it.

## Tests

In `clients/conformance/test_python.py`: the program `handlers_run_after_the_main_thread_has_returned`.

## Cost

None.
