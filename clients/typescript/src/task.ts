/** One side of a task. */

import { ApiError, TaskError, unwrapError } from "./errors.js";
import type { Route } from "./router.js";
import type { Sender } from "./sender.js";
import {
  computeLifetimeMs,
  decodeMessage,
  encodePayload,
  isTerminal,
  type Message,
  type SendOptions,
  type SubmitOptions,
  type TaskState,
} from "./types.js";

/** The time between a waiting reader's queries: while a message is due, and otherwise. */
const DUE_QUERY_DELAY_MS = 1000;
const IDLE_QUERY_DELAY_MS = 5000;
/** Further deferred input counts toward the limit of kept claims, beyond which the task fails. */
const MAX_DEFERRED_COUNT = 64;

/** How a handle was created. `request` is present for a worker. */
interface Origin {
  request?: Message;
  isResumed?: boolean;
}

/** The requester's or the worker's handle of a task. Iterate over it for the peer's messages. */
export class Task {
  readonly #sender: Sender;
  readonly #route: Route;
  readonly #interruption = new AbortController();
  /** Set before this side submits a terminal state, whose event can overtake the response. */
  #isFinishing = false;
  #isFinished = false;
  #isSuperseded = false;
  readonly #origin: Origin;
  readonly #retryDeadline: number;
  /** The time at which a waiting reader queries the node. */
  #queryTime: number;
  #questionId?: string;
  #hasReadQuestion = false;
  readonly #askedIds = new Set<string>();
  /** The size of `#askedIds` when this side last read an answer. */
  #answeredCount = 0;
  readonly #answeredIds = new Set<string>();
  /** Whether the last answer that arrived was to an earlier attempt or an answered question. */
  #hasSkippedAnswer: boolean;
  /** The input that followed a skipped answer. It waits while this attempt awaits an answer. */
  readonly #deferredInputs: Message[] = [];
  #unconfirmedQuestionCount = 0;
  readonly #retainedIds = new Set<string>();
  readonly id: string;
  /** @internal The node has reported the task's end. */
  hasEnded = false;

  /** @internal */
  constructor(sender: Sender, route: Route, origin: Origin = {}) {
    this.id = route.taskId;
    this.#sender = sender;
    this.#route = route;
    this.#origin = origin;
    this.#hasSkippedAnswer = origin.request?.hasEarlierAnswer ?? false;
    this.#queryTime = origin.isResumed ? 0 : Infinity;
    this.#retryDeadline = origin.request
      ? performance.now() + computeLifetimeMs(origin.request)
      : 0;
    void this.#watchEnd();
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
   * `replyTo` is the id of the question that it answers: by default, the last one that was read,
   * unless this handle has answered it.
   */
  async sendUpdate(
    payload: unknown,
    state?: TaskState,
    options: Pick<SendOptions, "headers" | "replyTo"> = {},
  ): Promise<void> {
    // Only a resumed handle can answer a question that an earlier handle has read.
    const knowsReadQuestions = this.#hasReadQuestion || !this.#origin.isResumed;
    const request = {
      state,
      payload: encodePayload(payload),
      reply_to: options.replyTo ?? this.#questionId,
      is_follow_up: knowsReadQuestions && !(options.replyTo ?? this.#questionId),
    };
    const isAnswer = request.reply_to === this.#questionId;
    if (isAnswer) this.#questionId = undefined;
    try {
      await this.submitUpdate(request, options);
    } catch (error) {
      if (isAnswer) this.#questionId ??= request.reply_to;
      throw error;
    }
  }

  cancel(): Promise<void> {
    return this.sendUpdate("", "canceled");
  }

  /**
   * Returns the peer's next message, or nothing after a terminal state was sent or returned.
   * Throws `TaskError` if a node ended the task, and `ApiError` once if updates have expired or
   * were evicted.
   */
  receiveUpdate(): Promise<Message | undefined> {
    return this.#readMessage(false);
  }

  /** Skips the remaining updates and returns the last one. Throws `TaskError` unless completed. */
  async waitForResult(): Promise<Message> {
    for (let message; (message = await this.#readMessage(true));) {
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

  /** @internal */
  async submitUpdate(
    request: { state?: TaskState; payload?: object; reason?: string; reply_to?: string },
    options: SubmitOptions = {},
  ): Promise<void> {
    this.#isFinishing ||= isTerminal(request.state);
    if (isQuestion(request.state)) this.#unconfirmedQuestionCount++;
    try {
      const timeoutMs = this.#retryDeadline - performance.now();
      const origin = this.#origin.request;
      const sendId = origin?.sendId ?? this.#route.requestSendId;
      const update = { ...request, attempt: origin?.attempt, request_send_id: sendId };
      const id = await this.#sender.submitTaskUpdate(this.id, update, options, timeoutMs);
      if (isQuestion(request.state)) this.#askedIds.add(id);
    } catch (error) {
      const cause = unwrapError(error);
      this.hasEnded ||= cause instanceof ApiError && cause.code === "task_ended";
      throw error;
    } finally {
      if (isQuestion(request.state)) this.#unconfirmedQuestionCount--;
      this.#route.wakeReaders();
    }
    this.#recordState(request.state);
  }

  /** @internal Interrupts the handler, because a later one of this server has the task's id. */
  markAsSuperseded(): void {
    this.settleUnreadMessages();
    this.#isSuperseded = this.hasEnded = true;
    this.#deferredInputs.length = 0;
    this.#interruption.abort(new ApiError("task_ended", `a later handler has task ${this.id}`));
  }

  /** @internal The node fails the released input of an ended task as `task_ended`. */
  settleUnreadMessages(): void {
    if (this.#isSuperseded) return;
    const isConsumed = ({ id, task }: Message) =>
      !this.#origin.request || this.#retainedIds.has(id) || task?.state === "canceled";
    this.#route.router.settleTask(this.id, "acknowledge", isConsumed);
    this.#route.router.settleTask(this.id, "release");
    this.#route.entries = [];
  }

  /** With `maySkip`, the task's last message does not wait for earlier ones. */
  async #readMessage(maySkip: boolean): Promise<Message | undefined> {
    const route = this.#route;
    while (!this.#isFinished) {
      if (route.unreportedCount > 0 && !maySkip) {
        const cause =
          `${route.unreportedCount} updates of task ${this.id} have expired or were evicted by ` +
          "an earlier reader; read again for the remaining ones";
        route.unreportedCount = 0;
        throw new ApiError("not_found", cause);
      }
      let message;
      const queryDelayMs = this.#queryTime - performance.now();
      if (!this.#isAwaitingAnswer() && (message = this.#deferredInputs.shift())) {
        route.router.settleMessage(this.id, message, "acknowledge");
      } else if (route.entries.length > 0) {
        // An answer can overtake the response that tells the question's id.
        if (this.#origin.request?.redelivered && this.#unconfirmedQuestionCount > 0) {
          await route.waitForChange();
        } else message = this.#takeMessage();
      } else if (route.error && !(maySkip && route.hasOverflowed)) throw route.error;
      else if (queryDelayMs > 0) await route.waitForChange(queryDelayMs);
      else message = await this.#queryMessage(maySkip);
      if (message && route.recordRead(message)) {
        if (isQuestion(message.task?.state)) this.#questionId = message.id;
        this.#hasReadQuestion ||= isQuestion(message.task?.state);
        this.#recordState(message.task?.state);
        return message;
      }
    }
    return undefined;
  }

  /**
   * With `redeliver`, input that precedes a worker's first question stays claimed until the handler
   * ends, so that the next attempt gets it too. That attempt asks again, and skips earlier answers.
   */
  #takeMessage(): Message | undefined {
    const [{ request }, { router }] = [this.#origin, this.#route];
    const message = this.#route.takeMessage();
    const [{ replyTo }, hasAsked] = [message, this.#askedIds.size > 0];
    if (request && router.consumer.options.redeliver && !hasAsked && !replyTo) {
      this.#retainedIds.add(message.id);
      this.#route.keepClaim(message, "evict");
      return message;
    }
    const isForeign = hasAsked && replyTo && !this.#askedIds.has(replyTo);
    const isSkipped = Boolean(request?.redelivered && isForeign);
    const isRepeatedAnswer = this.#answeredIds.has(replyTo ?? "") && this.#isAwaitingAnswer();
    this.#hasSkippedAnswer ||= isRepeatedAnswer;
    if (replyTo && !isRepeatedAnswer) {
      this.#hasSkippedAnswer = isSkipped;
      // A skipped answer stays claimed, and is released with the unread input.
      if (isSkipped) {
        this.#route.keepClaim(message, "reject");
        return undefined;
      }
      this.#answeredCount = this.#askedIds.size;
      if (this.#askedIds.has(replyTo)) this.#answeredIds.add(replyTo);
    } else if (this.#hasSkippedAnswer && this.#isAwaitingAnswer() && !message.task?.state) {
      this.#deferredInputs.push(message);
      if (this.#deferredInputs.length > MAX_DEFERRED_COUNT) {
        this.#route.keepClaim(message, "reject");
      }
      return undefined;
    }
    router.settleMessage(this.id, message, "acknowledge");
    return message;
  }

  #isAwaitingAnswer(): boolean {
    return this.#unconfirmedQuestionCount > 0 || this.#answeredCount < this.#askedIds.size;
  }

  /** Returns the question or the result that the node keeps, unless updates precede it. */
  async #queryMessage(maySkip: boolean): Promise<Message | undefined> {
    const task = await this.#sender.tracker.fetchTask(this.id);
    const ownSendId = this.#origin.request?.sendId ?? this.#route.requestSendId;
    if (ownSendId && task.request_send_id && task.request_send_id !== ownSendId) {
      const { deadline } = this.#route;
      if (Number.isFinite(deadline) && (task.deadline ?? deadline) < deadline) {
        // Only a restore brings back an earlier task with this id.
        throw new TaskError(this.id, "failed", "restored");
      }
      throw new ApiError("task_ended", `a later task has the id ${this.id}`);
    }
    const newCount = (task.expired_count ?? 0) - this.#route.expiredCount;
    if (newCount > 0) {
      this.#route.expiredCount += newCount;
      this.#route.unreportedCount += newCount;
      return undefined;
    }
    const pendingCount = (task.unread_count ?? 0) + (task.claimed_count ?? 0);
    if (this.#origin.isResumed && pendingCount > 0 && !task.has_owner) {
      // The ownership ended with the consumer's lease.
      await this.#sender.setTaskOwner(this.id, this.#route.router.consumer.id);
    }
    if (this.#route.entries.length > 0 || this.#isFinished) return undefined;
    const delayMs = pendingCount > 0 ? DUE_QUERY_DELAY_MS : IDLE_QUERY_DELAY_MS;
    this.#queryTime = performance.now() + delayMs;
    if (!isTerminal(task.state)) {
      return task.question && pendingCount === 0 ? decodeMessage(task.question) : undefined;
    }
    if (!task.result) throw new TaskError(this.id, task.state, task.reason);
    // A single pending update is the result itself.
    return maySkip || pendingCount <= 1 ? decodeMessage(task.result) : undefined;
  }

  #recordState(state?: TaskState | null): void {
    if (!isTerminal(state)) return;
    this.#isFinished = this.hasEnded = true;
    this.#route.wakeReaders();
    this.settleUnreadMessages();
  }

  async #watchEnd(): Promise<void> {
    const error = await this.#sender.tracker.waitForEnd(`task/${this.id}`);
    this.hasEnded ||= !error || error instanceof TaskError;
    if (error || (this.#origin.request && !this.#isFinishing)) {
      const reason = error ?? new TaskError(this.id, "canceled");
      this.#route.setError(reason);
      this.#interruption.abort(reason);
    }
    this.#queryTime = Math.min(this.#queryTime, performance.now() + DUE_QUERY_DELAY_MS);
    this.#route.wakeReaders();
  }
}

function isQuestion(state?: TaskState | null): boolean {
  return state === "input_required" || state === "auth_required";
}
