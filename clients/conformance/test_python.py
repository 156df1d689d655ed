"""Threads, exceptions and cancellation in the Python client. Each program asserts its result."""

import os
import subprocess
import sys

import pytest

from driver import PYTHON_PATH
from federation import TIMEOUT, Node
from proxy import ProxyResponse, run_http_proxy

PRELUDE = """
import asyncio, sys, threading, time, zoweave

def finish():
    print("finished", flush=True)

def open_agents():
    client = zoweave.Client()
    return client, client.open_agent("alice"), client.open_agent("bob")

def run_async(test):
    async def main():
        async with zoweave.AsyncClient() as client, zoweave.AsyncClient() as bob_client:
            alice = await client.open_agent("alice")
            await test(alice, await bob_client.open_agent("bob"), bob_client)
        finish()
    asyncio.run(main())
"""

PROGRAMS = {
    "handlers_run_after_the_main_thread_has_returned": """
def work():
    threading.main_thread().join()
    with client:
        assert alice.request("bob", "text").payload == "text"
    finish()
client, alice, bob = open_agents()
bob.serve(lambda message: message.payload)
threading.Thread(target=work).start()
""",
    "any_exception_of_a_blocking_handler_rejects_its_message": """
def fail(message):
    raise [StopIteration, SystemExit, KeyboardInterrupt][message.payload]
client, alice, bob = open_agents()
bob.serve(fail)
for index in range(3):
    assert alice.start_send("bob", index).exception(30).reason == "rejected"
finish()
""",
    "done_callback_may_block": """
client, alice, bob = open_agents()
has_sent = threading.Event()
send = alice.start_send("bob", "first")
send.add_done_callback(lambda _: alice.send("bob", "second") and has_sent.set())
bob.serve(lambda message: None)
assert has_sent.wait(30)
finish()
""",
    "interrupted_handler_keeps_its_slot": """
def handle_task(request, task):
    events.append("start")
    task.send_update(state="working")
    task.interrupted.wait()
    time.sleep(1)
    events.append("end")
client, alice, bob = open_agents()
events = []
bob.serve(on_task=handle_task)
for _ in range(2):
    task = alice.open_task("bob", "job")
    task.receive_update()
    task.cancel()
client.close()
assert events == ["start", "end"] * 2, events
finish()
""",
    "invalid_address_fails_only_its_call": """
@run_async
async def test(alice, bob, _):
    calls = [alice.submit(to, "") for to in (["bob"], "bob")]
    error, message_id = await asyncio.wait_for(asyncio.gather(*calls, return_exceptions=True), 30)
    assert error.code == "invalid_request" and isinstance(message_id, str)
""",
    "close_stops_all_servers_and_its_timeout_fails_their_tasks": """
@run_async
async def test(alice, bob, bob_client):
    async def handle_task(request, task):
        started.append(request.payload)
        await task.send_update(state="working")
        await asyncio.Event().wait()
    started = []
    for queue in ("idle", "busy"):
        bob.serve(on_task=handle_task, queue=queue)
    task = await alice.open_task("bob", "early", queue="busy")
    await task.receive_update()
    closing = asyncio.create_task(bob_client.close())
    await alice.open_task("bob", "late", queue="idle")
    await asyncio.sleep(1)
    assert started == ["early"], started
    closing.cancel()
    assert (await task.receive_update()).task["reason"] == "handler_error"
""",
}

EAGER_PROGRAM = """
@run_async
async def test(alice, bob, _):
    asyncio.get_running_loop().set_task_factory(asyncio.eager_task_factory)
    await asyncio.wait_for(alice.submit("bob", "text"), 30)
"""


def run_program(source: str, environment: dict[str, str], python: str = sys.executable) -> None:
    command = [python, "-c", PRELUDE + source]
    output = subprocess.check_output(command, env=environment | PYTHON_PATH, timeout=TIMEOUT)
    assert output == b"finished\n"


@pytest.mark.parametrize("name", PROGRAMS)
def test_program(name: str, bob_node: Node) -> None:
    # A host name needs a thread for its resolution.
    url = f"http://localhost:{bob_node.port}"
    run_program(PROGRAMS[name], bob_node.environment | {"ZOWEAVE_URL": url})


@pytest.mark.skipif(
    sys.version_info < (3, 12) and "PYTHON_3_12" not in os.environ,
    reason="eager tasks need Python 3.12; PYTHON_3_12 can name such an interpreter",
)
def test_blocked_item_is_repeated_with_eager_tasks(bob_node: Node) -> None:
    blocked = b'{"blocked": {"stream": "s", "error": {"code": "backpressure", "message": ""}}}'
    responses = [ProxyResponse(200, "0", b'{"items": [%b]}' % blocked)]
    with run_http_proxy(
        bob_node.port, lambda batch: responses.pop() if responses else batch
    ) as url:
        python = os.environ.get("PYTHON_3_12", sys.executable)
        run_program(EAGER_PROGRAM, bob_node.environment | {"ZOWEAVE_URL": url}, python)
