/** Following a node's events. */

import { POLL_WAIT_MS, type Transport } from "./transport.js";

export interface EventFilter {
  /** Only events of these types. By default, all. */
  types?: string[];
  /** Omits the events of the node's other agents. */
  agent?: string;
}

/** Has the further fields that the API's schema gives for its `type`. */
export interface NodeEvent {
  type: string;
  time: number;
  [field: string]: unknown;
}

/** The stream reconnects by itself, and reports lost events as one of type `gap`. */
export async function openEventStream<T = NodeEvent>(
  transport: Transport,
  filter: EventFilter,
  signal?: AbortSignal,
): Promise<AsyncGenerator<T, never>> {
  const fetchEvents = (cursor?: string) => {
    const request = { ...filter, cursor, wait_ms: POLL_WAIT_MS };
    return transport.retryRequest<{ events: T[]; cursor: string }>(
      "POST",
      "/v1/events",
      request,
      signal,
    );
  };
  let response = await fetchEvents();
  async function* generateEvents(): AsyncGenerator<T, never> {
    for (;;) {
      yield* response.events;
      response = await fetchEvents(response.cursor);
    }
  }
  return generateEvents();
}
