/**
 * Combines concurrent sends into batch calls, and repeats a call under the same idempotency keys.
 *
 * One batch is in flight at a time, and items that must be repeated return to the front, so the
 * node receives one agent's items in the order submitted. A lone item is sent at once.
 */

import { randomUUID } from "node:crypto";

import { ApiError, UnconfirmedError, ZoweaveError } from "./errors.js";
import { Backoff, type Transport } from "./transport.js";
import type { ErrorJson, SubmitOptions } from "./types.js";

const MAX_BATCH_ITEMS = 1000;
const MAX_BATCH_BYTES = 2 << 20;
/** Just below the node's limit for a request body. */
const MAX_ITEM_BYTES = (33 << 20) - 1024;
/** How long an item is repeated while the node is unreachable or busy. */
const RETRY_TIMEOUT_MS = 300_000;

interface Item<T> {
  /** Ends with the closing braces of the request and the item. */
  encoded: string;
  byteCount: number;
  retry: boolean;
  deadline: number;
  resolve: (response: T) => void;
  reject: (error: Error) => void;
}

export class Batcher<T> {
  #queue: Item<T>[] = [];
  #posting?: Promise<void>;

  constructor(
    private readonly transport: Transport,
    private readonly path: string,
  ) {}

  submitItem(target: object, request: object, options: SubmitOptions): Promise<T> {
    const key = options.idempotencyKey ?? randomUUID();
    const encoded = JSON.stringify({ ...target, request: { ...request, idempotency_key: key } });
    const byteCount = Buffer.byteLength(encoded);
    if (byteCount > MAX_ITEM_BYTES) {
      throw new ApiError("too_large", `the encoded request exceeds ${MAX_ITEM_BYTES} bytes`);
    }
    const [retry, deadline] = [options.retry ?? false, performance.now() + RETRY_TIMEOUT_MS];
    return new Promise((resolve, reject) => {
      this.#queue.push({ encoded, byteCount, retry, deadline, resolve, reject });
      this.#posting ??= Promise.resolve().then(() => this.#postBatches());
    });
  }

  async waitUntilEmpty(): Promise<void> {
    await this.#posting;
  }

  async #postBatches(): Promise<void> {
    let backoff = new Backoff();
    while (this.#queue.length > 0) {
      const items = this.#takeBatch();
      const results = await this.#postBatch(items).catch((error: Error) => items.map(() => error));
      const repeatedItems = items.filter((item, index) => !finishItem(item, results[index]!));
      if (repeatedItems.length < items.length) backoff = new Backoff();
      if (repeatedItems.length > 0) {
        this.#queue = repeatedItems.concat(this.#queue);
        await backoff.sleep((results[items.indexOf(repeatedItems[0]!)] as Error).message);
      }
    }
    this.#posting = undefined;
  }

  #takeBatch(): Item<T>[] {
    let byteCount = 0;
    const endIndex = this.#queue.findIndex((item, index) => {
      byteCount += item.byteCount;
      return index === MAX_BATCH_ITEMS || (index > 0 && byteCount > MAX_BATCH_BYTES);
    });
    return this.#queue.splice(0, endIndex === -1 ? Infinity : endIndex);
  }

  async #postBatch(items: Item<T>[]): Promise<(T | Error)[]> {
    const encodedItems = items.map(({ encoded, retry }) =>
      retry ? `${encoded.slice(0, -2)},"retry":true}}` : encoded,
    );
    const body = `{"items":[${encodedItems.join(",")}]}`;
    const response = await this.transport.sendRequest<{ items: ({ ok: T } | ErrorJson)[] }>(
      "POST",
      this.path,
      body,
    );
    return response.items.map((item) =>
      "ok" in item ? item.ok : new ApiError(item.error.code, item.error.message),
    );
  }
}

/** Returns false if the item must be repeated. */
function finishItem<T>(item: Item<T>, result: T | Error): boolean {
  if (result instanceof ZoweaveError && result.isTransient && performance.now() < item.deadline) {
    item.retry ||= result.mayHaveBeenApplied;
    return false;
  }
  if (result instanceof Error) item.reject(item.retry ? new UnconfirmedError(result) : result);
  else item.resolve(result);
  return true;
}
