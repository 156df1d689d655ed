/** Runs the driver with a tracer provider that prints each span as a record. */

import { SpanStatusCode } from "@opentelemetry/api";
import { NodeTracerProvider, type SpanProcessor } from "@opentelemetry/sdk-trace-node";

const printer: SpanProcessor = {
  onStart() {},
  onEnd(span) {
    const fields = {
      name: span.name,
      trace: span.spanContext().traceId,
      id: span.spanContext().spanId,
      parent: span.parentSpanContext?.spanId ?? null,
      has_failed: span.status.code === SpanStatusCode.ERROR,
    };
    console.log(JSON.stringify(["span", fields]));
  },
  forceFlush: () => Promise.resolve(),
  shutdown: () => Promise.resolve(),
};
new NodeTracerProvider({ spanProcessors: [printer] }).register();
await import("./driver.js");
