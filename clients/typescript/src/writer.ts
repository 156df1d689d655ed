/** Merges the chunks of a task's output into updates, and holds them back for a slow reader. */

import { setTimeout as sleep } from "node:timers/promises";

import type { TaskChangeJson } from "./types.js";

/** Chunks are merged up to this length, and split at it. A write waits while this much is unsent. */
const MAX_MERGED_LENGTH = 1 << 20;
/** The length of the updates that the peer may have left unread. Each counts as at least the minimum. */
const WINDOW_LENGTH = 16 << 20;
/** The window while the peer has left much of all its tasks unread. */
const SMALL_WINDOW_LENGTH = 64 << 10;
const MIN_UPDATE_LENGTH = 4096;
/** A chunk that closely follows an update is held for this many times the node's time for one. */
const INTERVAL_FACTOR = 4;
const MAX_INTERVAL_MS = 50;
/** Held chunks leave at multiples of this time, so that the updates of many tasks share each commit. */
const TICK_MS = 10;

interface Batch {
  chunks: (string | Uint8Array)[];
  length: number;
  createdAt: number;
}

export class ChunkWriter {
  /** A function starts a call that must follow the batches before it. */
  readonly #queue: (Batch | (() => void))[] = [];
  #unsentLength = 0;
  #highSurrogate = "";
  #error?: Error;
  #sending?: Promise<void>;
  #lastSendTime = 0;
  #intervalMs = 0;
  /** The updates that may be unread. */
  readonly #unread: { id: string; length: number }[] = [];
  #unreadLength = 0;
  #windowLength = WINDOW_LENGTH;
  /** The waiting calls for which the earlier batches are sent at once. */
  #urgentCount = 0;
  #stopWaiting?: () => void;

  constructor(
    private readonly submitChunk: (payload: unknown) => Promise<TaskChangeJson>,
    private readonly waitForOutcome: (id: string) => Promise<unknown>,
    private readonly activeWriters: Set<ChunkWriter>,
  ) {}

  async write(chunk: string | Uint8Array): Promise<void> {
    if (typeof chunk !== "string" && !(chunk instanceof Uint8Array)) {
      throw new TypeError(`chunk must be a string or a Uint8Array, not of type ${typeof chunk}`);
    }
    if (this.#error) throw this.#error;
    for (let start = 0; start < chunk.length; start += MAX_MERGED_LENGTH) {
      const end = start + MAX_MERGED_LENGTH;
      if (typeof chunk === "string") this.#appendText(chunk.slice(start, end));
      else {
        this.#releaseSurrogate();
        // The caller may reuse its buffer.
        this.#appendChunk(Buffer.from(chunk.subarray(start, end)));
      }
    }
    if (this.#unsentLength >= MAX_MERGED_LENGTH) await this.runInOrder(() => Promise.resolve());
  }

  /** Starts `call` once the earlier chunks are durable, and before any later one is sent. */
  runInOrder<T>(call: () => Promise<T>): Promise<T> {
    const startCall = () => (this.#error ? Promise.reject(this.#error) : call());
    if (!this.#sending) return startCall();
    return new Promise((resolve) => this.#queue.push(() => resolve(startCall())));
  }

  /** As `runInOrder`, however much the peer has left unread. */
  runNow<T>(call: () => Promise<T>): Promise<T> {
    this.#releaseSurrogate();
    this.#urgentCount++;
    this.#stopWaiting?.();
    return this.runInOrder(call).finally(() => this.#urgentCount--);
  }

  /** An update must be valid Unicode, so the first half of a surrogate pair waits for the second. */
  #appendText(chunk: string): void {
    const text = this.#highSurrogate + chunk;
    const end = /[\ud800-\udbff]/.test(text.slice(-1)) ? text.length - 1 : text.length;
    this.#highSurrogate = text.slice(end);
    this.#appendChunk(text.slice(0, end));
  }

  /** No second half follows, so the update fails like any other with invalid Unicode. */
  #releaseSurrogate(): void {
    this.#appendChunk(this.#highSurrogate);
    this.#highSurrogate = "";
  }

  #appendChunk(chunk: string | Uint8Array): void {
    if (chunk.length === 0) return;
    let batch = this.#queue.at(-1);
    if (
      typeof batch !== "object" ||
      typeof batch.chunks[0] !== typeof chunk ||
      batch.length + chunk.length > MAX_MERGED_LENGTH
    ) {
      this.#queue.push((batch = { chunks: [], length: 0, createdAt: performance.now() }));
    }
    batch.chunks.push(chunk);
    batch.length += chunk.length;
    this.#unsentLength += chunk.length;
    this.#sending ??= this.#sendBatches();
  }

  async #sendBatches(): Promise<void> {
    this.activeWriters.add(this);
    // The chunks that the caller writes without a pause form one update.
    await new Promise(setImmediate);
    for (let item; (item = this.#queue[0]);) {
      // After an error, a later update would follow a gap, so each fails too.
      if (typeof item === "object" && !this.#error) {
        await this.#sendBatch(item).catch((error: Error) => (this.#error = error));
      } else {
        this.#queue.shift();
        if (typeof item === "function") item();
      }
    }
    this.#sending = undefined;
    this.activeWriters.delete(this);
  }

  async #sendBatch(batch: Batch): Promise<void> {
    if (!this.#urgentCount) {
      await new Promise<void>((resolve) => {
        this.#stopWaiting = resolve;
        void this.#waitUntilDue(batch).then(resolve);
      });
    }
    this.#queue.shift();
    const [{ chunks }, startTime] = [batch, performance.now()];
    const payload =
      typeof chunks[0] === "string" ? chunks.join("") : Buffer.concat(chunks as Uint8Array[]);
    const change = await this.submitChunk(payload);
    this.#windowLength = change.is_peer_behind ? SMALL_WINDOW_LENGTH : WINDOW_LENGTH;
    this.#intervalMs = Math.min(INTERVAL_FACTOR * (performance.now() - startTime), MAX_INTERVAL_MS);
    this.#lastSendTime = startTime;
    this.#unsentLength -= batch.length;
    const length = Math.max(batch.length, MIN_UPDATE_LENGTH);
    this.#unread.push({ id: change.message.id, length });
    this.#unreadLength += length;
  }

  async #waitUntilDue({ createdAt }: Batch): Promise<void> {
    let awaitedId;
    // An update stays pending until it is read. The awaited one frees half of the window.
    const maxLength = this.#unreadLength > this.#windowLength ? this.#windowLength / 2 : Infinity;
    while (this.#unreadLength > maxLength) {
      const { id, length } = this.#unread.shift()!;
      [awaitedId, this.#unreadLength] = [id, this.#unreadLength - length];
    }
    const isEarly = createdAt < this.#lastSendTime + this.#intervalMs;
    const delayMs =
      Math.floor((createdAt + this.#intervalMs) / TICK_MS) * TICK_MS - performance.now();
    if (isEarly && this.#queue.length === 1 && delayMs > 0) await sleep(delayMs);
    if (awaitedId) await this.waitForOutcome(awaitedId);
  }
}
