"""An A2A 1.0 agent without the SDK, whose tasks and bytes a test controls directly."""

import json
import queue
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any


class PlainAgent(ThreadingHTTPServer):
    """A message's metadata is the task that the agent stores and returns."""

    request_queue_size = 256

    def __init__(self, port: int) -> None:
        super().__init__(("127.0.0.1", port), RequestHandler)
        self.tasks: dict[str, Any] = {}
        self.methods: list[str] = []
        self.last_headers: dict[str, str] = {}
        # The results that an open stream sends next. None ends it.
        self.events: queue.Queue[object] = queue.Queue()
        self.card_request_count = 0
        self.serves_card = threading.Event()
        self.serves_card.set()
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def set_state(self, task_id: str, state: str) -> None:
        self.tasks[task_id]["status"] = {"state": f"TASK_STATE_{state}"}

    def get_state(self, task_id: str) -> str:
        return str(self.tasks[task_id]["status"]["state"]).removeprefix("TASK_STATE_")

    def stop(self) -> None:
        self.shutdown()
        self.socket.close()


class RequestHandler(BaseHTTPRequestHandler):
    server: PlainAgent

    def do_GET(self) -> None:
        self.server.card_request_count += 1
        self.server.serves_card.wait()
        name = "private" if "X-A2A-API-Key" in self.headers else "public"
        self.send_json({"name": name, "url": "http://localhost/"})

    def do_POST(self) -> None:
        call = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        agent, method, parameters = self.server, call["method"], call["params"]
        if self.headers["X-API-Key"] == "invalid":
            return self.send_json({}, 401)
        agent.last_headers = {name.lower(): value for name, value in self.headers.items()}
        agent.methods.append(method)
        if method == "ListTasks":
            return self.send_json({"result": {"tasks": list(agent.tasks.values())}})
        if message := parameters.get("message"):
            task = agent.tasks[message["metadata"]["id"]] = message["metadata"]
        else:
            task = agent.tasks[parameters["id"]]
        if method == "CancelTask" and agent.get_state(task["id"]) != "COMPLETED":
            agent.set_state(task["id"], "CANCELED")
        if method in ("SendStreamingMessage", "SubscribeToTask"):
            return self.send_stream({"task": task})
        self.send_json({"result": {"task": task} if message else task})

    def send_json(self, value: object, status: int = 200) -> None:
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(value).encode())

    def send_stream(self, result: object) -> None:
        self.send_response(200)
        self.send_header("Content-Type", "text/event-stream")
        self.end_headers()
        with suppress(OSError):
            while result:
                self.wfile.write(f"data: {json.dumps({'result': result})}\n\n".encode())
                result = self.server.events.get()
