/**
 * Reads the transcripts of all of a client's tasks through one poll.
 *
 * Each read states its own index, so after any failure the open reads are simply sent again.
 */

import { ApiError, ClosedError, ZoweaveError } from "./errors.js";
import { generateName } from "./names.js";
import { Backoff, MAX_BATCH_ITEMS, POLL_WAIT_MS, type Transport } from "./transport.js";
import type { ErrorJson, MessageJson, TaskState } from "./types.js";

/** How long `close` waits for an unreachable node. */
const CLOSE_TIMEOUT_MS = 30_000;
/** After an acknowledgement for this many tasks the next one waits, as each costs a confirmation. */
const BUSY_TASK_COUNT = 4;
const BUSY_INTERVAL_MS = 50;

export type EntryFilter = "all" | "result" | "none";

export interface Cursor {
  agent: string;
  task: string;
  request_send_id?: string;
  attempt?: number;
  index?: number;
}

export interface PageJson {
  lost_count?: number;
  is_restart?: boolean;
  entries: MessageJson[];
  next_index: number;
  end?: { state: TaskState; reason?: string };
}

interface OpenRead {
  request: { id: number; cursor: Cursor; filter: EntryFilter };
  resolve: (page: PageJson) => void;
  reject: (error: Error) => void;
}

interface PollResponseJson {
  results: { id: number; page: { ok: PageJson } | ErrorJson }[];
}

export class TranscriptReader {
  #name = generateName();
  #nextReadId = 0;
  readonly #reads = new Map<number, OpenRead>();
  #unsentIds: number[] = [];
  #isPollScheduled = false;
  /** The open polls under the present name. */
  #pollCount = 0;
  #backoff = new Backoff();
  readonly #unsentAcknowledgements = new Map<string, Cursor & { index: number }>();
  #acknowledging?: Promise<void>;
  readonly #closeTimeout = new AbortController();
  isClosed = false;

  constructor(private readonly transport: Transport) {}

  readPage(cursor: Cursor, filter: EntryFilter): Promise<PageJson> {
    return new Promise((resolve, reject) => {
      if (this.isClosed) throw new ClosedError();
      const id = this.#nextReadId++;
      this.#reads.set(id, { request: { id, cursor, filter }, resolve, reject });
      this.#unsentIds.push(id);
      this.#schedulePoll();
    });
  }

  /** Acknowledges the entries below `index` in the background. */
  acknowledgeEntries(cursor: Cursor, index: number): void {
    const key = `${cursor.agent}/${cursor.task}/${cursor.request_send_id}/${cursor.attempt}`;
    index = Math.max(index, this.#unsentAcknowledgements.get(key)?.index ?? 0);
    this.#unsentAcknowledgements.set(key, { ...cursor, index });
    this.#acknowledging ??= this.#postAcknowledgements();
  }

  /** Fails the open reads, and waits until the acknowledgements are durable. */
  async close(): Promise<void> {
    this.isClosed = true;
    this.#failReads(new ClosedError());
    const timer = setTimeout(() => this.#closeTimeout.abort(new ClosedError()), CLOSE_TIMEOUT_MS);
    await this.#acknowledging;
    clearTimeout(timer);
  }

  #schedulePoll(): void {
    const isRequired = this.#unsentIds.length > 0 || (this.#reads.size > 0 && !this.#pollCount);
    if (!isRequired || this.#isPollScheduled) return;
    this.#isPollScheduled = true;
    // The handles that the last response has woken add their next reads first.
    setImmediate(() => void this.#postPoll());
  }

  async #postPoll(): Promise<void> {
    this.#isPollScheduled = false;
    if (this.#reads.size === 0) return;
    const [name, hasOpenReads] = [this.#name, this.#reads.size > this.#unsentIds.length];
    const reads = this.#unsentIds
      .splice(0, MAX_BATCH_ITEMS)
      .map((id) => this.#reads.get(id)!.request);
    const body = { reader: name, has_open_reads: hasOpenReads, reads, wait_ms: POLL_WAIT_MS };
    this.#pollCount++;
    this.#schedulePoll();
    try {
      const response = await this.transport.sendRequest<PollResponseJson>(
        "POST",
        "/v1/transcripts",
        body,
      );
      if (name === this.#name) this.#handleResponse(response);
    } catch (error) {
      if (name === this.#name) await this.#handleFailure(error as Error, hasOpenReads);
    }
    this.#schedulePoll();
  }

  #handleResponse({ results }: PollResponseJson): void {
    this.#pollCount--;
    this.#backoff = new Backoff();
    for (const { id, page } of results) {
      const read = this.#reads.get(id);
      this.#reads.delete(id);
      if ("ok" in page) read?.resolve(page.ok);
      else read?.reject(ApiError.fromJson(page));
    }
  }

  /** The node may have answered reads in a lost response, so all continue under a new name. */
  async #handleFailure(error: Error, hadOpenReads: boolean): Promise<void> {
    [this.#name, this.#pollCount] = [generateName(), 0];
    this.#unsentIds = [...this.#reads.keys()];
    if (error instanceof ZoweaveError && error.isTransient) await this.#backoff.sleep(error);
    else if (!(hadOpenReads && error instanceof ApiError && error.code === "not_found")) {
      this.#failReads(error);
    }
  }

  #failReads(error: Error): void {
    for (const read of this.#reads.values()) read.reject(error);
    this.#reads.clear();
    this.#unsentIds = [];
  }

  async #postAcknowledgements(): Promise<void> {
    // A handle reads the rest of its page first.
    await new Promise(setImmediate);
    while (this.#unsentAcknowledgements.size > 0) {
      const batch = [...this.#unsentAcknowledgements].slice(0, MAX_BATCH_ITEMS);
      for (const [key] of batch) this.#unsentAcknowledgements.delete(key);
      const body = { items: batch.map(([, cursor]) => cursor) };
      await this.transport
        .retryRequest("POST", "/v1/transcripts/acknowledge", body, this.#closeTimeout.signal)
        .catch((error: Error) => {
          const warning = `cannot acknowledge the updates of ${batch.length} tasks: ${error.message}`;
          process.emitWarning(warning, "ZoweaveWarning");
        });
      if (batch.length >= BUSY_TASK_COUNT)
        await new Promise((resolve) => setTimeout(resolve, BUSY_INTERVAL_MS));
    }
    this.#acknowledging = undefined;
  }
}
