/**
 * Learns when an agent's messages and tasks end, through one event stream.
 *
 * An event can precede its waiter or fall into a gap. So each subject that is still open shortly
 * after its registration, or after a gap, is queried once. From then on the stream suffices.
 */

import { setTimeout as sleep } from "node:timers/promises";

import { ApiError, DeliveryError, TaskError } from "./errors.js";
import { openEventStream } from "./events.js";
import { MAX_BATCH_ITEMS, type Transport } from "./transport.js";
import { isTerminal, type OutcomeJson, type Subject, type TaskJson } from "./types.js";

/** Most subjects end within this time, and then need no query. */
const QUERY_DELAY_MS = 100;
/** Recent endings, for waiters that come late. A miss costs only the time until the query. */
const RECENT_ENDING_CAPACITY = 16_384;
/** At least half as many of the latest keyed sends keep their send id, which exceeds a batch. */
const SEND_ID_CAPACITY = 65_536;
/** Any other reason means that a node ended the task. */
const WORKER_REASONS = ["handler_error", "too_large"];

type TrackedEvent =
  ({ type: "outcome" } & OutcomeJson) | ({ type: "task" } & TaskJson) | { type: "gap" };
/** Absent if the message was delivered, or an application ended the task. */
type Ending = Error | undefined;
type SubjectKind = "message" | "task";

export class Tracker {
  readonly #waiters = new Map<Subject, ((ending: Ending) => void)[]>();
  readonly #unqueried = { message: new Set<Subject>(), task: new Set<Subject>() };
  #recentEndings = new Map<Subject, Ending>();
  #sendIds = new Map<string, string | undefined>();
  #unkeyedIds = new Map<string, undefined>();
  #isStarted = false;
  /** A query is useless before the stream is open. */
  #isStreamOpen = false;
  /** The node can refuse the queries of tasks while it answers those of messages. */
  readonly #isQuerying = { message: false, task: false };

  constructor(
    private readonly transport: Transport,
    private readonly agent: string,
  ) {}

  waitForEnd(subject: Subject): Promise<Ending> {
    if (this.#recentEndings.has(subject)) return Promise.resolve(this.#recentEndings.get(subject));
    if (!this.#isStarted) {
      this.#isStarted = true;
      this.#readEvents().catch((error: Error) => {
        this.#isStarted = this.#isStreamOpen = false;
        this.#failWaiters(error);
      });
    }
    this.#scheduleQuery(subject);
    return new Promise((resolve) => {
      this.#waiters.set(subject, [...(this.#waiters.get(subject) ?? []), resolve]);
    });
  }

  /** An application can use an idempotency key again after its first message has expired. */
  forgetEnding(subject: Subject): void {
    this.#recentEndings.delete(subject);
  }

  /** From now on, the outcome's id means this send and no other with its idempotency key. */
  recordKeyedSend({ id, send_id }: OutcomeJson): void {
    this.forgetEnding(`message/${id}`);
    this.#sendIds.delete(id);
    this.#sendIds = evictOlderHalf(this.#sendIds, SEND_ID_CAPACITY).set(id, send_id);
  }

  getSendId(messageId: string): string | undefined {
    return this.#sendIds.get(messageId);
  }

  recordUnkeyedSend(id: string): void {
    this.#unkeyedIds = evictOlderHalf(this.#unkeyedIds, SEND_ID_CAPACITY).set(id, undefined);
  }

  waitForMessage(id: string): Promise<Ending> {
    // Another process may have used the idempotency key again since that ending.
    if (!this.#unkeyedIds.has(id)) this.forgetEnding(`message/${id}`);
    return this.waitForEnd(buildSubject(id, this.getSendId(id)));
  }

  async fetchTask(id: string): Promise<TaskJson> {
    try {
      return await this.transport.retryRequest("GET", `/v1/agents/${this.agent}/tasks/${id}`);
    } catch (error) {
      if (!(error instanceof ApiError && error.code === "not_found")) throw error;
      return { id, state: "failed", reason: "restored" };
    }
  }

  async #readEvents(): Promise<void> {
    const filter = { agent: this.agent, types: ["outcome", "task"] };
    const stream = await openEventStream<TrackedEvent>(this.transport, filter);
    this.#isStreamOpen = true;
    this.#startQueries("message", 0);
    this.#startQueries("task", 0);
    for await (const event of stream) {
      if (event.type === "outcome") {
        this.#recordOutcome(event, undefined);
        if (event.send_id) this.#recordOutcome(event, event.send_id);
      } else if (event.type === "task") this.#recordTask(event);
      else for (const subject of this.#waiters.keys()) this.#scheduleQuery(subject);
    }
  }

  #scheduleQuery(subject: Subject): void {
    const kind = getSubjectKind(subject);
    this.#unqueried[kind].add(subject);
    this.#startQueries(kind, QUERY_DELAY_MS);
  }

  #startQueries(kind: SubjectKind, delayMs: number): void {
    if (this.#isQuerying[kind] || !this.#isStreamOpen || this.#unqueried[kind].size === 0) return;
    this.#isQuerying[kind] = true;
    sleep(delayMs)
      .then(() => this.#runQueries(kind))
      .catch((error: Error) => this.#failWaiters(error))
      .finally(() => {
        this.#isQuerying[kind] = false;
        this.#startQueries(kind, QUERY_DELAY_MS);
      });
  }

  async #runQueries(kind: SubjectKind): Promise<void> {
    if (!this.#isStreamOpen) return;
    const subjects = [...this.#unqueried[kind]];
    this.#unqueried[kind].clear();
    const keys = [];
    for (const subject of subjects) {
      const [, id, send_id] = subject.split("/") as [string, string, string?];
      if (kind === "task") this.#recordTask(await this.fetchTask(id));
      else keys.push({ agent: this.agent, id, send_id });
    }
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

  #recordTask({ id, state, reason }: TaskJson): void {
    const error =
      reason && !WORKER_REASONS.includes(reason) ? new TaskError(id, state, reason) : undefined;
    if (isTerminal(state)) this.#recordEnd(`task/${id}`, error);
  }

  #recordEnd(subject: Subject, ending: Ending): void {
    this.#recentEndings = evictOlderHalf(this.#recentEndings, RECENT_ENDING_CAPACITY);
    this.#recentEndings.set(subject, ending);
    this.#waiters.get(subject)?.forEach((resolve) => resolve(ending));
    this.#waiters.delete(subject);
    this.#unqueried[getSubjectKind(subject)].delete(subject);
  }

  /** The error is no subject's ending. The next waiter starts the tracker again. */
  #failWaiters(error: Error): void {
    for (const waiters of this.#waiters.values()) waiters.forEach((resolve) => resolve(error));
    this.#waiters.clear();
    for (const subjects of Object.values(this.#unqueried)) subjects.clear();
  }
}

function getSubjectKind(subject: Subject): SubjectKind {
  return subject.startsWith("task/") ? "task" : "message";
}

/** Without a `sendId`, the subject is whichever message has the id. */
function buildSubject(id: string, sendId: string | undefined): Subject {
  return sendId ? `message/${id}/${sendId}` : `message/${id}`;
}

/** Returns `entries` itself while it is smaller than `capacity`. */
function evictOlderHalf<K, V>(entries: Map<K, V>, capacity: number): Map<K, V> {
  return entries.size < capacity ? entries : new Map([...entries].slice(capacity / 2));
}
