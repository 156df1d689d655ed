/**
 * The consumer's side of exactly-once delivery.
 *
 * The node offers a claimed message again after a lost response or a restart. The consumer
 * remembers each message's key, and hands the message to the application only the first time. It
 * forgets a key once the hub has confirmed the settlement and the poll that was open at that
 * moment has returned, since no later poll can offer the message.
 */

import { randomUUID } from "node:crypto";

import { ZoweaveError } from "./errors.js";
import { Backoff, MAX_BATCH_ITEMS, POLL_WAIT_MS, type Transport } from "./transport.js";
import { decodeMessage, type Message, type MessageJson } from "./types.js";

const DEFAULT_LEASE_MS = 15_000;
/** How long `close` waits for an unreachable node. */
const CLOSE_TIMEOUT_MS = 30_000;

export interface ConsumerOptions {
  /** The queue to read. By default, the unnamed queue. */
  queue?: string;
  /** The most handlers that run at once. The default, 1, handles messages in order. */
  concurrency?: number;
  /** How long after this process dies the node gives up its claims. By default, 15 seconds. */
  leaseMs?: number;
  /** For idempotent handlers: if this process dies, another one gets its unfinished messages. */
  redeliver?: boolean;
}

type Settlement = "acknowledge" | "release" | "reject";
type Key = Pick<Message, "agent" | "sender" | "id">;

export class Consumer {
  readonly #id = randomUUID();
  #cursor?: string;
  readonly #seenKeys = new Set<string>();
  /** The seen keys whose settlement was answered while the current poll was open. */
  readonly #settledKeys = new Set<string>();
  readonly #queuedKeys: Record<Settlement, Key[]> = { acknowledge: [], release: [], reject: [] };
  readonly #settling = new Map<Settlement, Promise<void>>();
  /** Aborted if a settlement fails. The consumer then releases nothing, since a handler has run. */
  readonly #failure = new AbortController();

  constructor(
    private readonly transport: Transport,
    private readonly agent: string,
    private readonly options: ConsumerOptions,
  ) {}

  /** Yields the new messages of each poll, until `signal` is aborted. */
  async *pollMessages(
    signal: AbortSignal,
    maxInFlight = this.options.concurrency ?? 1,
  ): AsyncGenerator<Message[]> {
    try {
      while (!signal.aborted) {
        const fields = { cursor: this.#cursor, max_in_flight: maxInFlight, wait_ms: POLL_WAIT_MS };
        const response = await this.#postPoll(fields, signal);
        this.#failure.signal.throwIfAborted();
        this.#cursor = response.cursor;
        yield this.#selectNewMessages(response.messages);
      }
    } catch (error) {
      if (error !== signal.reason) throw error;
    }
  }

  /** Keeps the unsettled claims and makes no new one, until `signal` is aborted. */
  async renewLease(signal: AbortSignal): Promise<void> {
    const polls = this.pollMessages(signal, 0);
    while (!(await polls.next()).done);
  }

  /** Repeats the settlement in the background until the hub has confirmed it. */
  settleMessage({ agent, sender, id }: Key, settlement: Settlement): void {
    this.#queuedKeys[settlement].push({ agent, sender, id });
    if (this.#settling.has(settlement)) return;
    const posting = this.#postSettlements(settlement).catch((error) => this.#failure.abort(error));
    this.#settling.set(settlement, posting);
  }

  /** Waits until each settlement is confirmed, and releases the other claims. */
  async close(): Promise<void> {
    const message = `the node confirmed no settlement within ${CLOSE_TIMEOUT_MS} ms`;
    const timer = setTimeout(
      () => this.#failure.abort(new ZoweaveError(message)),
      CLOSE_TIMEOUT_MS,
    );
    try {
      for (;;) {
        await Promise.all(this.#settling.values());
        // Without a cursor, the node also lists the claims of a response that never arrived.
        const { messages } = await this.#postPoll({ max_in_flight: 0 }, this.#failure.signal);
        if (messages.length === 0) return;
        for (const key of messages) this.settleMessage(key, "release");
      }
    } finally {
      clearTimeout(timer);
    }
  }

  #postPoll(
    fields: object,
    signal: AbortSignal,
  ): Promise<{ messages: MessageJson[]; cursor: string }> {
    const { queue, redeliver, leaseMs = DEFAULT_LEASE_MS } = this.options;
    const request = {
      consumer: this.#id,
      agents: [this.agent],
      queue,
      redeliver,
      lease_ms: leaseMs,
      ...fields,
    };
    return this.transport.retryRequest("POST", "/v1/inbox", request, signal);
  }

  #selectNewMessages(offers: MessageJson[]): Message[] {
    const messages = [];
    for (const offer of offers) {
      const key = formatKey(offer);
      if (!this.#seenKeys.has(key)) {
        this.#seenKeys.add(key);
        messages.push(decodeMessage(offer));
      } else if (this.#settledKeys.has(key)) {
        // A stale offer, or a new claim of a retried dead letter. The node knows which.
        this.#cursor = undefined;
      }
    }
    for (const key of this.#settledKeys) this.#seenKeys.delete(key);
    this.#settledKeys.clear();
    return messages;
  }

  async #postSettlements(settlement: Settlement): Promise<void> {
    const [queuedKeys, backoff] = [this.#queuedKeys[settlement], new Backoff()];
    // Handlers that finish in this turn of the event loop share one call.
    await new Promise(setImmediate);
    while (queuedKeys.length > 0) {
      const request = { consumer: this.#id, messages: queuedKeys.splice(0, MAX_BATCH_ITEMS) };
      const { items } = await this.transport.retryRequest<{ items: string[] }>(
        "POST",
        `/v1/inbox/${settlement}`,
        request,
        this.#failure.signal,
      );
      request.messages.forEach((key, index) => {
        if (items[index] === "unconfirmed") queuedKeys.push(key);
        else this.#settledKeys.add(formatKey(key));
      });
      if (items.includes("unconfirmed")) {
        await backoff.sleep("its hub has not confirmed a settlement");
      }
    }
    this.#settling.delete(settlement);
  }
}

function formatKey(key: Key): string {
  return key.sender + key.id;
}
