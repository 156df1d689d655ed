/**
 * OpenTelemetry spans, if the application has installed its API.
 *
 * Only `traceparent` and `tracestate` cross to the peer, which may be another organization.
 */

import { createRequire } from "node:module";

import type * as OpenTelemetry from "@opentelemetry/api";

import type { Message } from "./types.js";

type Headers = Record<string, string>;

const api = loadApi();
const tracer = api?.trace.getTracer("zoweave");

/** `send` gets `headers` with the span's context, unless the application has set its own. */
export function traceSend<T>(
  agent: string,
  to: string,
  headers: Headers | undefined,
  send: (headers?: Headers) => Promise<T>,
): Promise<T> {
  if (!api) return send(headers);
  const attributes = { "messaging.destination.name": to, "zoweave.sender": agent };
  const options = { kind: api.SpanKind.PRODUCER, attributes };
  return runInSpan("send", options, api.context.active(), (context) => {
    const hasContext = Object.keys(headers ?? {}).some((name) =>
      /^trace(parent|state)$/i.test(name),
    );
    if (hasContext || !api.isSpanContextValid(context)) return send(headers);
    const flags = context.traceFlags.toString(16).padStart(2, "0");
    const traceparent = `00-${context.traceId}-${context.spanId}-${flags}`;
    const tracestate = context.traceState?.serialize();
    return send({ ...headers, traceparent, ...(tracestate && { tracestate }) });
  });
}

export function traceHandler(message: Message, handle: () => unknown): unknown {
  if (!api) return handle();
  const { traceparent = "", tracestate } = message.headers;
  const [, traceId = "", spanId = "", flags = ""] =
    /^[\da-f]{2}-([\da-f]{32})-([\da-f]{16})-([\da-f]{2})/.exec(traceparent) ?? [];
  const [traceFlags, traceState] = [parseInt(flags, 16), api.createTraceState(tracestate)];
  const remote = { traceId, spanId, traceFlags, traceState, isRemote: true };
  const parent = traceId ? api.trace.setSpanContext(api.ROOT_CONTEXT, remote) : api.ROOT_CONTEXT;
  const attributes = {
    "messaging.message.id": message.id,
    "messaging.destination.name": message.agent,
    "zoweave.sender": message.senderAddress,
    "zoweave.attempt": message.attempt,
    "zoweave.task.id": message.task?.id,
  };
  return runInSpan("process", { kind: api.SpanKind.CONSUMER, attributes }, parent, handle);
}

function runInSpan<T>(
  name: string,
  options: OpenTelemetry.SpanOptions,
  parent: OpenTelemetry.Context,
  run: (context: OpenTelemetry.SpanContext) => T | Promise<T>,
): Promise<T> {
  return tracer!.startActiveSpan(name, options, parent, async (span) => {
    span.setAttribute("messaging.system", "zoweave");
    try {
      return await run(span.spanContext());
    } catch (error) {
      span.recordException(error as Error);
      span.setStatus({ code: api!.SpanStatusCode.ERROR });
      throw error;
    } finally {
      span.end();
    }
  });
}

function loadApi(): typeof OpenTelemetry | undefined {
  try {
    return createRequire(import.meta.url)("@opentelemetry/api") as typeof OpenTelemetry;
  } catch {
    return undefined;
  }
}
