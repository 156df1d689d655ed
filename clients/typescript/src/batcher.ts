/**
 * Combines one agent's concurrent calls into batches, and repeats them under their idempotency keys.
 *
 * New items form one queue with one batch in flight, so the node gets them in the order of the
 * calls. A lone item is sent at once. If the node blocks a stream, its items move to a queue of
 * their own, which a second loop repeats, so that they delay no other stream.
 */

import { ApiError, UnconfirmedError, ZoweaveError } from "./errors.js";
import { encodeJson } from "./json.js";
import { generateName } from "./names.js";
import { Backoff, type Transport } from "./transport.js";
import type { ErrorJson, OutcomeJson, SubmitOptions, TaskChangeJson } from "./types.js";

const MAX_BATCH_ITEMS = 1000;
const MAX_BATCH_BYTES = 2 << 20;
/** Leaves room for `blocked_streams` within the node's limit for a request body. */
const MAX_ITEM_BYTES = (32 << 20) + (64 << 10);
/** How long an item is repeated while the node is unreachable or busy. */
const RETRY_TIMEOUT_MS = 300_000;

export interface Submission {
  request: object;
  /** Returns the item's JSON, given that of `request`. */
  wrapRequest: (encoded: string) => string;
  /** Items with an equal target belong to one stream. */
  target: string;
  /** Extends the time for which the item is repeated. */
  retryTimeoutMs?: number;
}

interface Item extends Omit<Submission, "request"> {
  encoded: string;
  byteCount: number;
  retry: boolean;
  deadline: number;
  signal?: AbortSignal;
  /** The node's name of the item's stream, once that is blocked. */
  stream?: string;
  isAnswered?: boolean;
  resolve: (subject: OutcomeJson | TaskChangeJson) => void;
  reject: (error: unknown) => void;
}

interface BlockedStream {
  items: Item[];
  /** A new item with this target joins the stream without a call. */
  latestTarget: string;
}

type ResultJson =
  | { message: OutcomeJson }
  | { task: TaskChangeJson }
  | { blocked: { stream: string } & ErrorJson }
  | ErrorJson;

export class Batcher {
  readonly #newItems: Item[] = [];
  readonly #blockedStreams = new Map<string, BlockedStream>();
  #posting?: Promise<void>;
  #repeating?: Promise<void>;

  constructor(
    private readonly transport: Transport,
    private readonly agent: string,
  ) {}

  /** Queues the item now, and returns its message or task. */
  submitItem(
    { request, wrapRequest, target, retryTimeoutMs = 0 }: Submission,
    options: SubmitOptions,
    signal?: AbortSignal,
  ): Promise<OutcomeJson | TaskChangeJson> {
    const encoded = encodeJson({
      ...request,
      headers: options.headers,
      idempotency_key: options.idempotencyKey ?? generateName(),
    });
    const byteCount = Buffer.byteLength(encoded);
    if (byteCount > MAX_ITEM_BYTES) {
      throw new ApiError("too_large", `the encoded request exceeds ${MAX_ITEM_BYTES} bytes`);
    }
    const retry = options.retry ?? false;
    const deadline = performance.now() + Math.max(retryTimeoutMs, RETRY_TIMEOUT_MS);
    const fields = { wrapRequest, target, encoded, byteCount, retry, deadline, signal };
    return new Promise((resolve, reject) => {
      this.#newItems.push(Object.assign(fields, { resolve, reject }));
      this.#posting ??= Promise.resolve().then(() => this.#postNewItems());
    });
  }

  async waitUntilEmpty(): Promise<void> {
    await this.#posting;
    await this.#repeating;
  }

  async #postNewItems(): Promise<void> {
    let backoff = new Backoff();
    while (this.#newItems.length > 0) {
      const streams = [...this.#blockedStreams];
      const names = new Map(streams.map(([name, stream]) => [stream.latestTarget, name]));
      const items = takeBatch(this.#newItems);
      for (const item of items) item.stream = names.get(item.target);
      const postedItems = items.filter((item) => !item.stream);
      const error = await this.#postBatch(postedItems, [...this.#blockedStreams.keys()]);
      const refused = items.filter((item) => !item.isAnswered);
      if (error && refused.some((item) => !item.stream)) {
        this.#newItems.unshift(...refused);
        await backoff.sleep(error);
      } else {
        backoff = new Backoff();
        for (const item of refused) this.#blockItem(item);
      }
    }
    this.#posting = undefined;
  }

  #blockItem(item: Item): void {
    const items = this.#blockedStreams.get(item.stream!)?.items ?? [];
    items.push(item);
    this.#blockedStreams.set(item.stream!, { items, latestTarget: item.target });
    this.#repeating ??= Promise.resolve().then(() => this.#postBlockedItems());
  }

  /** Each round attempts up to one batch of each blocked stream. */
  async #postBlockedItems(): Promise<void> {
    const streams = this.#blockedStreams;
    let backoff = new Backoff();
    while (streams.size > 0) {
      const queue = [...streams.values()].flatMap((stream) => takeBatch(stream.items));
      const [attemptedCount, refused] = [queue.length, [] as Item[]];
      let error;
      while (queue.length > 0) {
        const items = takeBatch(queue);
        const blockedNames = refused.slice(-1).map((item) => item.stream!);
        error = (await this.#postBatch(items, blockedNames)) ?? error;
        refused.push(...items.filter((item) => !item.isAnswered));
      }
      for (const item of refused.reverse()) {
        // A replaced alias moves an item to another stream.
        const stream = streams.get(item.stream!) ?? { items: [], latestTarget: item.target };
        stream.items.unshift(item);
        streams.set(item.stream!, stream);
      }
      for (const [name, stream] of streams) if (stream.items.length === 0) streams.delete(name);
      if (refused.length < attemptedCount) backoff = new Backoff();
      if (error && refused.length > 0) await backoff.sleep(error);
    }
    this.#repeating = undefined;
  }

  /** Answers the items that need no further attempt. Returns the cause if any item does. */
  async #postBatch(items: Item[], blockedNames: string[]): Promise<ZoweaveError | undefined> {
    if (items.length === 0) return undefined;
    const head = JSON.stringify({ agent: this.agent, blocked_streams: blockedNames });
    const body = `${head.slice(0, -1)},"items":[${items.map(encodeItem).join(",")}]}`;
    let response: { items: ResultJson[] };
    try {
      response = await this.transport.sendRequest("POST", "/v1/batch/submissions", body);
    } catch (cause) {
      const error =
        cause instanceof ZoweaveError ? cause : new ZoweaveError(String(cause), { cause });
      for (const item of items) {
        handleError(item, error);
        item.retry ||= error.mayHaveBeenApplied;
      }
      return error;
    }
    let refusal;
    for (const [index, item] of items.entries()) {
      const result = response.items[index]!;
      if ("blocked" in result) {
        [item.stream, refusal] = [result.blocked.stream, ApiError.fromJson(result.blocked)];
        handleError(item, refusal);
      } else if ("error" in result) {
        const error = ApiError.fromJson(result);
        handleError(item, error);
        if (error.isTransient) refusal = error;
      } else {
        item.isAnswered = true;
        item.resolve("message" in result ? result.message : result.task);
      }
    }
    return refusal;
  }
}

function encodeItem({ wrapRequest, encoded, retry }: Item): string {
  return wrapRequest(retry ? `${encoded.slice(0, -1)},"retry":true}` : encoded);
}

/** Fails the item, unless it can be repeated. */
function handleError(item: Item, error: ZoweaveError): void {
  if (error.isTransient && performance.now() < item.deadline) return;
  item.isAnswered = true;
  item.reject(item.retry ? new UnconfirmedError(error) : error);
}

/** Fails the items whose signal is aborted, and omits them. */
function takeBatch(queue: Item[]): Item[] {
  let byteCount = 0;
  const endIndex = queue.findIndex((item, index) => {
    byteCount += item.byteCount;
    return index === MAX_BATCH_ITEMS || (index > 0 && byteCount > MAX_BATCH_BYTES);
  });
  return queue.splice(0, endIndex === -1 ? Infinity : endIndex).filter(({ signal, reject }) => {
    if (signal?.aborted) reject(signal.reason);
    return !signal?.aborted;
  });
}
