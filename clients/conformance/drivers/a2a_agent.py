"""An A2A agent on the official SDK, with no knowledge of Zoweave. Usage: a2a_agent.py PORT VERSION

It prints an `executed` record for each message and a `canceled` record for each cancellation. The
message's text selects its behaviour. It refuses a request with any X-API-Key that does not
start with `valid`, and shows the others a private card.
"""

import asyncio
import json
import socket
import sys

import uvicorn
from a2a.helpers.proto_helpers import new_task_from_user_message, new_text_message
from a2a.server.agent_execution import AgentExecutor, RequestContext
from a2a.server.events import EventQueue
from a2a.server.request_handlers import DefaultRequestHandler
from a2a.server.routes import create_agent_card_routes, create_jsonrpc_routes
from a2a.server.tasks import InMemoryTaskStore, TaskUpdater
from a2a.types import AgentCapabilities, AgentCard, AgentInterface, AgentSkill, Part
from starlette.applications import Starlette
from starlette.datastructures import Headers
from starlette.responses import JSONResponse
from starlette.types import Receive, Scope, Send


def print_record(kind: str, value: object) -> None:
    print(json.dumps([kind, value]), flush=True)


class ScriptedExecutor(AgentExecutor):
    async def execute(self, context: RequestContext, event_queue: EventQueue) -> None:
        assert context.message and context.task_id and context.context_id
        sender = context.call_context.state["headers"].get("zoweave-sender")
        print_record("executed", {"message_id": context.message.message_id, "sender": sender})
        text = context.get_user_input()
        if text.startswith("echo"):
            return await event_queue.enqueue_event(new_text_message(text))
        if text == "return files":
            reply = new_text_message("")
            reply.parts[0].CopyFrom(context.message.parts[1])
            return await event_queue.enqueue_event(reply)
        if text == "oversized":
            return await event_queue.enqueue_event(new_text_message("x" * (16 << 20)))
        if not context.current_task:
            await event_queue.enqueue_event(new_task_from_user_message(context.message))
        updater = TaskUpdater(event_queue, context.task_id, context.context_id)
        await updater.start_work()
        if text == "ask":
            return await updater.requires_input()
        if text == "block":
            await asyncio.Future()
        for index, word in enumerate(text.split()):
            await updater.add_artifact([Part(text=word)], "words", append=index > 0)
        await updater.add_artifact([Part(raw=bytes(range(256)))], "bytes")
        await updater.complete()

    async def cancel(self, context: RequestContext, event_queue: EventQueue) -> None:
        assert context.task_id and context.context_id
        print_record("canceled", context.task_id)
        await TaskUpdater(event_queue, context.task_id, context.context_id).cancel()


def main() -> None:
    port, version = sys.argv[1:]
    url = f"http://127.0.0.1:{port}"
    card = AgentCard(
        name="Scripted agent",
        description="Does what each message's text selects",
        version="1",
        supported_interfaces=[
            AgentInterface(url=url + path, protocol_binding=binding, protocol_version=version)
            for path, binding in [("/rpc", "JSONRPC"), ("/rest", "HTTP+JSON")]
        ],
        capabilities=AgentCapabilities(
            streaming=True, push_notifications=True, extended_agent_card=True
        ),
        default_input_modes=["text/plain"],
        default_output_modes=["text/plain"],
        skills=[AgentSkill(id="split", name="Split", description="Splits text", tags=["text"])],
    )
    handler = DefaultRequestHandler(
        ScriptedExecutor(), InMemoryTaskStore(), card, extended_agent_card=card
    )
    routes = create_jsonrpc_routes(handler, "/rpc", enable_v0_3_compat=version == "0.3")
    application = Starlette(routes=[*routes, *create_agent_card_routes(card)])

    async def check_api_key(scope: Scope, receive: Receive, send: Send) -> None:
        key = Headers(raw=scope.get("headers", [])).get("x-api-key")
        if key and not key.startswith("valid"):
            await JSONResponse({}, 401)(scope, receive, send)
        elif key and scope["method"] == "GET":
            await JSONResponse({"name": "Private card"})(scope, receive, send)
        else:
            await application(scope, receive, send)

    listener = socket.create_server(("127.0.0.1", int(port)))
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    print_record("address", url)
    uvicorn.Server(uvicorn.Config(check_api_key, log_level="warning")).run([listener])


if __name__ == "__main__":
    main()
