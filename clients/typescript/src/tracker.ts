/**
 * Learns when an agent's messages end, through one event stream.
 *
 * An event can precede its waiter or fall into a gap. So each subject that is still open shortly
 * after its registration, or after a gap, is queried once. From then on the stream suffices.
 */

import { setTimeout as sleep } from "node:timers/promises";

import { ClosedError, DeliveryError } from "./errors.js";
import { openEventStream } from "./events.js";
import { MAX_BATCH_ITEMS, type Transport } from "./transport.js";
import type { OutcomeJson } from "./types.js";

/** Most subjects end within this time, and then need no query. */
const QUERY_DELAY_MS = 100;
/** The event stream closes after this long without a waiter, so that an idle agent has no poll. */
const IDLE_TIMEOUT_MS = 30_000;
/** Recent endings, for waiters that come late. A miss costs only the time until the query. */
const RECENT_ENDING_CAPACITY = 16_384;
/** At least half as many of the latest keyed sends keep their send id, which exceeds a batch. */
const SEND_ID_CAPACITY = 65_536;

type TrackedEvent = ({ type: "outcome" } & OutcomeJson) | { type: "gap" };
/** Absent if the message was delivered. */
type Ending = Error | undefined;
/** `ID/SEND_ID`, or `ID` for whichever message has that id. */
type Subject = string;

export class Tracker {
  readonly #waiters = new Map<Subject, ((ending: Ending) => void)[]>();
  readonly #unqueried = new Set<Subject>();
  #recentEndings = new Map<Subject, Ending>();
  #sendIds = new Map<string, string | undefined>();
  #unkeyedIds = new Map<string, undefined>();
  #isStarted = false;
  /** A query is useless before the stream is open. */
  #isStreamOpen = false;
  #isQuerying = false;
  #wasUsed = false;
  #stopTracking?: () => void;

  constructor(
    private readonly transport: Transport,
    private readonly agent: string,
  ) {}

  #waitForEnd(subject: Subject): Promise<Ending> {
    if (this.#recentEndings.has(subject)) return Promise.resolve(this.#recentEndings.get(subject));
    if (!this.#isStarted) {
      this.#isStarted = true;
      this.#trackSubjects();
    }
    this.#wasUsed = true;
    this.#scheduleQuery(subject);
    return new Promise((resolve) => {
      this.#waiters.set(subject, [...(this.#waiters.get(subject) ?? []), resolve]);
    });
  }

  /** From now on, the outcome's id means this send and no other with its idempotency key. */
  recordKeyedSend({ id, send_id }: OutcomeJson): void {
    this.#recentEndings.delete(id);
    this.#sendIds.delete(id);
    this.#sendIds = evictOlderHalf(this.#sendIds, SEND_ID_CAPACITY).set(id, send_id);
  }

  getSendId(messageId: string): string | undefined {
    return this.#sendIds.get(messageId);
  }

  recordUnkeyedSend(id: string): void {
    this.#unkeyedIds = evictOlderHalf(this.#unkeyedIds, SEND_ID_CAPACITY).set(id, undefined);
  }

  waitForMessage(id: string, sendId = this.getSendId(id)): Promise<Ending> {
    // Another process may have used the idempotency key again since that ending.
    if (!this.#unkeyedIds.has(id)) this.#recentEndings.delete(id);
    return this.#waitForEnd(buildSubject(id, sendId));
  }

  /** Fails the waiting calls, and ends the event stream. */
  close(): void {
    this.#stopTracking?.();
    this.#failWaiters(new ClosedError());
  }

  #trackSubjects(): void {
    const stop = new AbortController();
    const stopTracking = () => {
      clearInterval(timer);
      stop.abort();
      this.#isStarted = this.#isStreamOpen = false;
    };
    this.#stopTracking = stopTracking;
    const timer = setInterval(() => {
      if (!this.#wasUsed && this.#waiters.size === 0) stopTracking();
      this.#wasUsed = false;
    }, IDLE_TIMEOUT_MS).unref();
    this.#readEvents(stop.signal).catch((error: Error) => {
      if (stop.signal.aborted) return;
      stopTracking();
      this.#failWaiters(error);
    });
  }

  async #readEvents(signal: AbortSignal): Promise<void> {
    const filter = { agent: this.agent, types: ["outcome"] };
    const stream = await openEventStream<TrackedEvent>(this.transport, filter, signal);
    this.#isStreamOpen = true;
    this.#startQueries(0);
    for await (const event of stream) {
      if (event.type === "outcome") {
        this.#recordOutcome(event, undefined);
        if (event.send_id) this.#recordOutcome(event, event.send_id);
      } else for (const subject of this.#waiters.keys()) this.#scheduleQuery(subject);
    }
  }

  #scheduleQuery(subject: Subject): void {
    this.#unqueried.add(subject);
    this.#startQueries(QUERY_DELAY_MS);
  }

  #startQueries(delayMs: number): void {
    if (this.#isQuerying || !this.#isStreamOpen || this.#unqueried.size === 0) return;
    this.#isQuerying = true;
    sleep(delayMs)
      .then(() => this.#runQueries())
      .catch((error: Error) => this.#failWaiters(error))
      .finally(() => {
        this.#isQuerying = false;
        this.#startQueries(QUERY_DELAY_MS);
      });
  }

  async #runQueries(): Promise<void> {
    if (!this.#isStreamOpen) return;
    const keys = [...this.#unqueried].map((subject) => {
      const [id, send_id] = subject.split("/") as [string, string?];
      return { agent: this.agent, id, send_id };
    });
    this.#unqueried.clear();
    while (keys.length > 0) {
      const body = { messages: keys.splice(0, MAX_BATCH_ITEMS) };
      const { items } = await this.transport.retryRequest<{ items: OutcomeJson[] }>(
        "POST",
        "/v1/batch/outcomes",
        body,
      );
      items.forEach((outcome, index) =>
        this.#recordOutcome(outcome, body.messages[index]?.send_id),
      );
    }
  }

  #recordOutcome({ id, state, failure }: OutcomeJson, sendId: string | undefined): void {
    const error = failure && new DeliveryError(id, failure.reason, failure.may_have_been_processed);
    if (state !== "pending") this.#recordEnd(buildSubject(id, sendId), error);
  }

  #recordEnd(subject: Subject, ending: Ending): void {
    this.#recentEndings = evictOlderHalf(this.#recentEndings, RECENT_ENDING_CAPACITY);
    this.#recentEndings.set(subject, ending);
    this.#waiters.get(subject)?.forEach((resolve) => resolve(ending));
    this.#waiters.delete(subject);
    this.#unqueried.delete(subject);
  }

  /** The error is no subject's ending. The next waiter starts the tracker again. */
  #failWaiters(error: Error): void {
    for (const waiters of this.#waiters.values()) waiters.forEach((resolve) => resolve(error));
    this.#waiters.clear();
    this.#unqueried.clear();
  }
}

function buildSubject(id: string, sendId: string | undefined): Subject {
  return sendId ? `${id}/${sendId}` : id;
}

/** Returns `entries` itself while it is smaller than `capacity`. */
function evictOlderHalf<K, V>(entries: Map<K, V>, capacity: number): Map<K, V> {
  return entries.size < capacity ? entries : new Map([...entries].slice(capacity / 2));
}
