/** One side of a task: a cursor over its transcript, which the node keeps. */

import { ApiError, ClosedError, TaskError, TaskRestartedError, unwrapError } from "./errors.js";
import type { Sender } from "./sender.js";
import type { Cursor, EntryFilter, PageJson } from "./transcripts.js";
import {
  computeLifetimeMs,
  decodeMessage,
  encodePayload,
  isTerminal,
  type Message,
  type SendOptions,
  type SubmitOptions,
  type TaskChangeJson,
  type TaskJson,
  type TaskState,
} from "./types.js";
import { ChunkWriter } from "./writer.js";

/** When a worker starts to watch for its task's end. A shorter task saves that call. */
const WATCH_DELAY_MS = 10;
/** The most pages, of about 4 MiB each, that an idle handle fetches at its task's deadline. */
const MAX_PREFETCHED_PAGE_COUNT = 64;
/** Any other reason means that a node ended the task. */
const WORKER_REASONS = ["handler_error", "too_large"];

/** The requester's or the worker's handle of a task. Iterate over it for the peer's messages. */
export class Task {
  readonly id: string;
  /** Distinguishes the tasks that share `id` because an idempotency key was used again. */
  readonly requestSendId?: string;
  /** Iteration continues with a worker's next attempt instead of throwing `TaskRestartedError`. */
  allowsRestarts = false;
  /** @internal The node has reported the task's end. */
  hasEnded = false;
  /** @internal */
  isSuspended = false;
  readonly #sender: Sender;
  readonly #cursor: Cursor;
  readonly #interruption = new AbortController();
  /** The index of the next page. Absent for the first unacknowledged entry. */
  #nextIndex?: number;
  /** The entries that were read since the last update. Without it, the node chooses the question. */
  #readRange?: { start: number; end: number };
  /** Each error precedes the messages of its page. */
  readonly #unread: (Message | Error)[] = [];
  #end?: PageJson["end"];
  /** The terminal state that this side has submitted. The task's end can overtake the response. */
  #finalState?: TaskState;
  #isFinished = false;
  #retryDeadline = 0;
  /** The task's deadline, and the timer of the prefetch that starts then. */
  #deadline = Infinity;
  #prefetchTimer?: NodeJS.Timeout;
  #writer?: ChunkWriter;

  private constructor(sender: Sender, id: string, requestSendId: string | undefined) {
    this.id = id;
    this.requestSendId = requestSendId;
    this.#sender = sender;
    this.#cursor = { agent: sender.agent, task: id, request_send_id: requestSendId };
  }

  /** @internal */
  static fromOpening(sender: Sender, info: TaskJson): Task {
    const task = new Task(sender, info.id, info.request_send_id);
    [task.#nextIndex, task.#readRange] = [0, { start: 0, end: 0 }];
    task.#schedulePrefetch(info.deadline);
    return task;
  }

  /** @internal */
  static fromDetails(sender: Sender, details: TaskJson, startIndex?: number): Task {
    const index = startIndex ?? details.read_index ?? 0;
    const task = new Task(sender, details.id, details.request_send_id);
    task.#nextIndex = index;
    const kept = details.result ?? details.question;
    if (kept && (kept.index ?? 0) < index)
      task.#unread.push(decodeMessage(kept, sender.savePayload));
    task.#schedulePrefetch(details.deadline);
    return task;
  }

  /** @internal Returns the handle of one attempt. */
  static fromRequest(sender: Sender, id: string, request: Message): Task {
    const task = new Task(sender, id, request.requestSendId);
    task.#cursor.attempt = request.attempt;
    task.#retryDeadline = performance.now() + computeLifetimeMs(request);
    setTimeout(() => void task.#watchEnd(), WATCH_DELAY_MS);
    return task;
  }

  /** Aborted for a worker when the requester or a node ends the task. Its handler should return. */
  get signal(): AbortSignal {
    return this.#interruption.signal;
  }

  /** Whether this side has sent or received a terminal state. */
  get isFinished(): boolean {
    return this.#isFinished;
  }

  /**
   * Sends the peer a message, sets the task's state if given, and waits until it is durable.
   * `replyTo` is the id of the question that it answers: by default, the last one that was read
   * since this handle's previous update.
   */
  async sendUpdate(
    payload: unknown,
    state?: TaskState,
    options: Pick<SendOptions, "headers" | "replyTo"> = {},
  ): Promise<void> {
    const request = { state, payload: encodePayload(payload), reply_to: options.replyTo };
    const submitUpdate = () => this.submitUpdate(request, options);
    await (this.#writer && state !== "canceled"
      ? this.#writer.runNow(submitUpdate)
      : submitUpdate());
  }

  /**
   * Adds `chunk` to the task's output, which the peer reads as updates without a state.
   *
   * Chunks are merged and sent in the background. It waits only while the peer is 16 MiB behind, or
   * 1 MiB is unsent. If a chunk cannot be sent, each later write and update throws its error.
   */
  write(chunk: string | Uint8Array): Promise<void> {
    this.#writer ??= new ChunkWriter(
      (payload) => this.submitUpdate({ payload: encodePayload(payload) }),
      (id) => this.#sender.tracker.waitForMessage(id),
      this.#sender.activeWriters,
    );
    return this.#writer.write(chunk);
  }

  /** Waits until all written chunks are durable. */
  async flush(): Promise<void> {
    await this.#writer?.runInOrder(() => Promise.resolve());
  }

  /**
   * Asks the requester, and leaves the task open without a handler once this one returns. When input
   * arrives, any worker's handler gets the request again, with `checkpoint` in `request.checkpoint`,
   * and reads that input. The handler's present result is ignored.
   */
  async suspend(
    question: unknown,
    checkpoint: unknown,
    state: TaskState = "input_required",
  ): Promise<void> {
    if (isTerminal(state))
      throw new ApiError("invalid_request", `state = ${state} would end the task`);
    const request = {
      state,
      payload: encodePayload(question),
      checkpoint: encodePayload(checkpoint),
    };
    const submitUpdate = () => this.submitUpdate(request);
    await (this.#writer ? this.#writer.runNow(submitUpdate) : submitUpdate());
    this.isSuspended = true;
  }

  cancel(): Promise<void> {
    return this.sendUpdate("", "canceled");
  }

  /**
   * Returns the peer's next message, or nothing after a terminal state was sent or returned.
   * Throws `TaskError` if a node ended the task. Throws `ApiError` before a gap and
   * `TaskRestartedError` before a worker's next attempt, and the next read then continues.
   */
  receiveUpdate(): Promise<Message | undefined> {
    return this.#readMessage("all");
  }

  /** Skips the remaining updates and returns the last one. Throws `TaskError` unless completed. */
  async waitForResult(): Promise<Message> {
    for (let message; (message = await this.#readMessage("result"));) {
      const state = message.task?.state;
      if (state === "completed") return message;
      if (state && isTerminal(state))
        throw new TaskError(this.id, state, message.task?.reason ?? undefined, message.payload);
    }
    throw new ApiError("task_ended", `task ${this.id} has already ended`);
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<Message> {
    for (let message; (message = await this.receiveUpdate());) yield message;
  }

  /** @internal Sends the written chunks, unless that fails. */
  async flushNow(): Promise<void> {
    await this.#writer?.runNow(async () => {}).catch(() => {});
  }

  /** @internal */
  async submitFailure(reason: string): Promise<void> {
    await this.flushNow();
    await this.submitUpdate({ state: "failed", reason });
  }

  /** @internal */
  async submitUpdate(
    request: { state?: TaskState; payload?: object; reason?: string; reply_to?: string },
    options: SubmitOptions = {},
  ): Promise<TaskChangeJson> {
    const [{ attempt, request_send_id }, readRange] = [this.#cursor, this.#readRange];
    if (readRange) this.#readRange = { start: readRange.end, end: readRange.end };
    if (isTerminal(request.state)) this.#finalState = request.state;
    const update = { ...request, attempt, request_send_id, read_range: readRange };
    try {
      const timeoutMs = this.#retryDeadline - performance.now();
      const change = await this.#sender.submitTaskUpdate(this.id, update, options, timeoutMs);
      this.#recordState(request.state);
      return change;
    } catch (error) {
      if (readRange && this.#readRange) this.#readRange.start = readRange.start;
      const cause = unwrapError(error);
      this.hasEnded ||= cause instanceof ApiError && cause.code === "task_ended";
      throw error;
    }
  }

  /** The node deletes a task soon after its deadline, but a handle can be read at any time. */
  #schedulePrefetch(deadline: number): void {
    this.#deadline = deadline;
    const delayMs = Math.max(deadline - Date.now(), 0);
    this.#prefetchTimer = setTimeout(Task.#startPrefetch, delayMs, new WeakRef(this)).unref();
  }

  static #startPrefetch(this: void, reference: WeakRef<Task>): void {
    const task = reference.deref();
    if (task) task.#prefetchPages().catch(() => {});
  }

  async #prefetchPages(): Promise<void> {
    for (let count = 0; count < MAX_PREFETCHED_PAGE_COUNT && !this.#end; count++) {
      await this.#fetchPage("all");
    }
  }

  async #readMessage(filter: EntryFilter): Promise<Message | undefined> {
    while (!this.#isFinished) {
      if (this.#sender.transcripts.isClosed) throw new ClosedError();
      const item = this.#unread.shift();
      if (item instanceof Error) {
        const isAllowed = this.allowsRestarts && item instanceof TaskRestartedError;
        if (filter === "all" && !isAllowed) throw item;
      } else if (item) {
        this.#recordRead(item.index ?? 0, (item.index ?? 0) + 1);
        this.#recordState(item.task?.state);
        return item;
      } else if (!this.#end) await this.#fetchPage(filter);
      else if (this.#end.state === this.#finalState) break;
      else throw new TaskError(this.id, this.#end.state, this.#end.reason);
    }
    return undefined;
  }

  async #fetchPage(filter: EntryFilter): Promise<void> {
    const index = this.#nextIndex;
    const page = await this.#readPage(index, filter);
    // A concurrent call has added a page.
    if (this.#nextIndex !== index || this.#end) return;
    if (filter === "result" && index !== undefined) {
      this.#recordRead(index, page.next_index - page.entries.length);
    }
    if (page.lost_count) {
      const cause = `${page.lost_count} updates of task ${this.id} are lost; read again for the remaining ones`;
      this.#unread.push(new ApiError("not_found", cause));
    }
    if (page.is_restart) this.#unread.push(new TaskRestartedError(this.id));
    this.#unread.push(
      ...page.entries.map((entry) => decodeMessage(entry, this.#sender.savePayload)),
    );
    [this.#nextIndex, this.#end] = [page.next_index, page.end];
  }

  async #readPage(index: number | undefined, filter: EntryFilter): Promise<PageJson> {
    try {
      return await this.#sender.transcripts.readPage({ ...this.#cursor, index }, filter);
    } catch (error) {
      if (!(error instanceof ApiError && error.code === "not_found")) throw error;
      // Only a restore erases a task before its deadline.
      if (Date.now() <= this.#deadline) throw new TaskError(this.id, "failed", "restored");
      throw new ApiError("task_ended", `the node has deleted task ${this.id}`);
    }
  }

  #recordRead(start: number, end: number): void {
    if (start >= end) return;
    const earlier = this.#readRange ?? { start, end };
    this.#readRange = { start: Math.min(start, earlier.start), end: Math.max(end, earlier.end) };
    this.#sender.transcripts.acknowledgeEntries(this.#cursor, end);
  }

  #recordState(state?: TaskState | null): void {
    if (!isTerminal(state)) return;
    this.#isFinished = this.hasEnded = true;
    clearTimeout(this.#prefetchTimer);
  }

  /** Aborts `signal`, unless the handler has ended the task itself. */
  async #watchEnd(): Promise<void> {
    if (this.#isFinished && this.#finalState) return;
    try {
      const { state, reason } = (await this.#readPage(undefined, "none")).end!;
      this.hasEnded = true;
      if (this.#finalState && (!reason || WORKER_REASONS.includes(reason))) return;
      this.#interruption.abort(new TaskError(this.id, state, reason));
    } catch (error) {
      this.hasEnded ||=
        error instanceof TaskError || (error instanceof ApiError && error.code === "task_ended");
      this.#interruption.abort(error);
    }
  }
}
