"""OpenTelemetry spans, if the application has configured a tracer provider.

Only traceparent and tracestate cross to the peer, which may be another organization.
"""

from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager, nullcontext

from ._types import Message

try:
    from opentelemetry import trace
    from opentelemetry.context import Context
    from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator
except ImportError:
    _IS_INSTALLED = False
else:
    _IS_INSTALLED = True


def trace_send(
    agent: str, to: str, headers: Mapping[str, str]
) -> AbstractContextManager[Mapping[str, str]]:
    """Yields headers with the span's context, unless the application has set its own."""
    return _record_send(agent, to, headers) if _is_enabled() else nullcontext(headers)


def trace_handler(message: Message) -> AbstractContextManager[object]:
    if not _is_enabled():
        return nullcontext()
    attributes: dict[str, str | int] = {
        "messaging.system": "zoweave",
        "messaging.message.id": message.id,
        "messaging.destination.name": message.agent,
        "zoweave.sender": message.sender_address,
        "zoweave.attempt": message.attempt,
    }
    if message.task:
        attributes["zoweave.task.id"] = message.task["id"]
    parent = TraceContextTextMapPropagator().extract(message.headers, Context())
    return trace.get_tracer("zoweave").start_as_current_span(
        "process", parent, trace.SpanKind.CONSUMER, attributes
    )


def _is_enabled() -> bool:
    return _IS_INSTALLED and not isinstance(trace.get_tracer_provider(), trace.ProxyTracerProvider)


@contextmanager
def _record_send(agent: str, to: str, headers: Mapping[str, str]) -> Iterator[Mapping[str, str]]:
    attributes = {
        "messaging.system": "zoweave",
        "messaging.destination.name": to,
        "zoweave.sender": agent,
    }
    tracer = trace.get_tracer("zoweave")
    with tracer.start_as_current_span("send", kind=trace.SpanKind.PRODUCER, attributes=attributes):
        context_headers: dict[str, str] = {}
        if not any(name.lower() in ("traceparent", "tracestate") for name in headers):
            TraceContextTextMapPropagator().inject(context_headers)
        yield {**headers, **context_headers}
