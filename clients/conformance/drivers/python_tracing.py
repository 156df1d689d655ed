"""Runs the driver in its first argument, and prints each span as a record."""

import runpy
import sys

import records
from opentelemetry import trace
from opentelemetry.sdk.trace import ReadableSpan, SpanProcessor, TracerProvider


class SpanPrinter(SpanProcessor):
    def on_end(self, span: ReadableSpan) -> None:
        fields = {
            "name": span.name,
            "trace": f"{span.context.trace_id:032x}",
            "id": f"{span.context.span_id:016x}",
            "parent": span.parent and f"{span.parent.span_id:016x}",
            "has_failed": not span.status.is_ok,
        }
        records.print_record("span", fields)


provider = TracerProvider()
provider.add_span_processor(SpanPrinter())
trace.set_tracer_provider(provider)
del sys.argv[0]
runpy.run_path(sys.argv[0])
