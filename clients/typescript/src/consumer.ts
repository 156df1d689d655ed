/**
 * The consumer's side of exactly-once delivery.
 *
 * The node offers a claimed message again after a lost response or a restart. The consumer
 * remembers each message's key, and hands the message to the application only the first time. It
 * forgets a key once the hub has confirmed the settlement and the poll that was open at that
 * moment has returned, since no later poll can offer the message.
 */

import { setMaxListeners } from "node:events";

import { RetryLaterError, ZoweaveError } from "./errors.js";
import { generateName } from "./names.js";
import { createPayloadSaver } from "./files.js";
import type { LeaseKeeper } from "./lease.js";
import { Backoff, MAX_BATCH_ITEMS, POLL_WAIT_MS, type Transport } from "./transport.js";
import { decodeMessage, type Message, type MessageJson } from "./types.js";

const DEFAULT_LEASE_MS = 15_000;
/** How long `close` waits for an unreachable node. */
const CLOSE_TIMEOUT_MS = 30_000;
/**
 * A settlement frees its slot when the node receives it, so it does not wait for the answers to
 * earlier ones. Only beyond this many do settlements wait, and form one batch.
 */
const MAX_POSTED_SETTLEMENTS = 64;

export interface ConsumerOptions {
  /** The queue to read. By default, the unnamed queue. */
  queue?: string;
  /** The most handlers that run at once. The default, 1, handles messages in order. For a client's server it is 64. */
  concurrency?: number;
  /** The same limit for each agent of a client's server. By default, 1. */
  concurrencyPerAgent?: number;
  /** How long after this process dies the node gives up its claims. By default, 15 seconds. */
  leaseMs?: number;
  /** For idempotent handlers: if this process dies, another one gets its unfinished messages. */
  redeliver?: boolean;
  /** A message fails after this many retries, or with `redeliver` deaths. By default, 5. */
  maxAttempts?: number;
  /** The delay before a message's third attempt, doubled for each later one. By default, 1 second. */
  redeliverDelayMs?: number;
}

export type Settlement = "acknowledge" | "release" | "reject" | "suspend" | RetryLaterError;
type Key = Pick<MessageJson, "agent" | "sender" | "id" | "send_id" | "restart_count">;

type SettlementQueue = { keys: Key[]; postedCount: number };

export class Consumer {
  readonly id = generateName();
  readonly #leaseMs: number;
  #stopRenewals?: () => void;
  #cursor?: string;
  #poll?: AbortController;
  readonly #seenKeys = new Set<string>();
  /** The seen keys whose settlement was answered while the current poll was open. */
  readonly #settledKeys = new Set<string>();
  /** The seen keys that were offered again since their settlement was last posted. */
  readonly #reofferedKeys = new Set<string>();
  /** By the route of their settlement. */
  readonly #queues = new Map<string, SettlementQueue>();
  readonly #settling = new Set<Promise<void>>();
  /** Aborted if a settlement fails. The consumer then releases nothing, since a handler has run. */
  readonly #failure = new AbortController();

  constructor(
    private readonly transport: Transport,
    private readonly leases: LeaseKeeper,
    private readonly agents: string[] | undefined,
    readonly options: ConsumerOptions,
  ) {
    this.#leaseMs = options.leaseMs ?? DEFAULT_LEASE_MS;
    // Each open settlement listens to it.
    setMaxListeners(0, this.#failure.signal);
  }

  /** Yields the new messages of each poll, until `signal` is aborted. */
  async *pollMessages(
    signal: AbortSignal,
    maxInFlight = this.options.concurrency ?? 1,
  ): AsyncGenerator<Message[]> {
    this.#stopRenewals ??= this.leases.startRenewals(this.id, this.#leaseMs);
    await this.leases.waitForThread();
    const abortPoll = () => this.#poll?.abort();
    signal.addEventListener("abort", abortPoll);
    try {
      while (!signal.aborted) {
        this.#forgetSettledKeys();
        const fields = { cursor: this.#cursor, max_in_flight: maxInFlight, wait_ms: POLL_WAIT_MS };
        const poll = (this.#poll = new AbortController());
        const response = await this.#postPoll(fields, poll.signal).catch((error: Error) => {
          if (!poll.signal.aborted) throw error;
        });
        if (!response) continue;
        this.#failure.signal.throwIfAborted();
        this.#cursor = response.cursor;
        yield this.#selectNewMessages(response.messages);
        // The next poll shares a turn with the settlements of quick handlers.
        await new Promise(setImmediate);
      }
    } catch (error) {
      this.#stopRenewals();
      this.#stopRenewals = undefined;
      throw error;
    } finally {
      signal.removeEventListener("abort", abortPoll);
    }
  }

  /** Repeats the settlement in the background until the hub has confirmed it. */
  settleMessage(
    { agent, sender, id, sendId, restartCount }: Message,
    settlement: Settlement,
  ): void {
    const key = { agent, sender, id, send_id: sendId, restart_count: restartCount };
    const isRetry = settlement instanceof RetryLaterError;
    this.#queueSettlement(
      key,
      isRetry ? `retry?delay_ms=${Math.round(settlement.delayMs)}` : settlement,
    );
  }

  /** Waits until each settlement is confirmed, and releases the other claims. */
  async close(): Promise<void> {
    const message = `the node confirmed no settlement within ${CLOSE_TIMEOUT_MS} ms`;
    const timer = setTimeout(
      () => this.#failure.abort(new ZoweaveError(message)),
      CLOSE_TIMEOUT_MS,
    );
    try {
      while (this.#settling.size > 0) await Promise.all(this.#settling.values());
      await this.#postPoll({ close: true }, this.#failure.signal);
    } finally {
      clearTimeout(timer);
      this.#stopRenewals?.();
    }
  }

  #queueSettlement(key: Key, route: string): void {
    const queue = this.#queues.get(route) ?? { keys: [], postedCount: 0 };
    this.#queues.set(route, queue);
    if (queue.keys.push(key) > 1) return;
    const posting = this.#postSettlements(route, queue).catch((error) =>
      this.#failure.abort(error),
    );
    this.#settling.add(posting);
    void posting.then(() => this.#settling.delete(posting));
  }

  #postPoll(
    fields: object,
    signal: AbortSignal,
  ): Promise<{ messages: MessageJson[]; cursor: string }> {
    const { queue, redeliver, maxAttempts, redeliverDelayMs } = this.options;
    const request = {
      consumer: this.id,
      agents: this.agents,
      max_in_flight_per_agent: this.options.concurrencyPerAgent,
      queue,
      redeliver,
      use_transcripts: true,
      accept_files: true,
      max_attempts: maxAttempts,
      redeliver_delay_ms: redeliverDelayMs,
      lease_ms: this.#leaseMs,
      ...fields,
    };
    return this.transport.retryRequest("POST", "/v1/inbox", request, signal);
  }

  #hasSettledReoffer(): boolean {
    return [...this.#reofferedKeys].some((key) => this.#settledKeys.has(key));
  }

  #forgetSettledKeys(): void {
    // A stale offer, or a new claim of the same message. The node knows which.
    if (this.#hasSettledReoffer()) this.#cursor = undefined;
    for (const key of this.#settledKeys) {
      this.#seenKeys.delete(key);
      this.#reofferedKeys.delete(key);
    }
    this.#settledKeys.clear();
  }

  #selectNewMessages(offers: MessageJson[]): Message[] {
    const messages = [];
    for (const offer of offers) {
      const key = formatKey(offer);
      if (!this.#seenKeys.has(key)) {
        this.#seenKeys.add(key);
        messages.push(decodeMessage(offer, createPayloadSaver(this.transport)));
      } else {
        this.#reofferedKeys.add(key);
      }
    }
    return messages;
  }

  async #postSettlements(route: string, queue: SettlementQueue): Promise<void> {
    const [queuedKeys, backoff] = [queue.keys, new Backoff()];
    // Handlers that finish in this turn of the event loop share one call.
    await new Promise(setImmediate);
    while (queuedKeys.length > 0 && queue.postedCount < MAX_POSTED_SETTLEMENTS) {
      const request = { consumer: this.id, messages: queuedKeys.splice(0, MAX_BATCH_ITEMS) };
      for (const key of request.messages) this.#reofferedKeys.delete(formatKey(key));
      queue.postedCount += request.messages.length;
      const { items } = await this.transport.retryRequest<{ items: string[] }>(
        "POST",
        `/v1/inbox/${route}`,
        request,
        this.#failure.signal,
      );
      queue.postedCount -= request.messages.length;
      request.messages.forEach((key, index) => {
        if (items[index] === "unconfirmed") queuedKeys.push(key);
        else this.#settledKeys.add(formatKey(key));
      });
      // The skipped offer may be a later claim than the one that this call ended.
      if (this.#hasSettledReoffer()) this.#poll?.abort();
      if (items.includes("unconfirmed")) {
        await backoff.sleep(new ZoweaveError("its hub has not confirmed a settlement"));
      }
    }
    if (queuedKeys.length + queue.postedCount === 0 && this.#queues.get(route) === queue)
      this.#queues.delete(route);
  }
}

function formatKey(key: Key): string {
  return key.agent + key.sender + key.id + key.send_id + (key.restart_count ?? 0);
}
