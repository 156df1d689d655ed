/** One side of a task. */

import { ApiError, TaskError } from "./errors.js";
import type { Route } from "./router.js";
import type { Sender } from "./sender.js";
import {
  encodePayload,
  isTerminal,
  type Message,
  type SubmitOptions,
  type TaskState,
} from "./types.js";

/**
 * A task ends when its last message arrives. If the node is restored before it hands that
 * message over, the message is never offered.
 */
const LAST_MESSAGE_TIMEOUT_MS = 60_000;

/** The requester's or the worker's handle of a task. Iterate over it for the peer's messages. */
export class Task {
  readonly #sender: Sender;
  readonly #route: Route;
  readonly #interruption = new AbortController();
  /** Set before this side submits a terminal state, whose event can overtake the response. */
  #isFinishing = false;
  #isFinished = false;
  readonly id: string;

  /** @internal */
  constructor(sender: Sender, id: string, route: Route, isWorker = false) {
    this.id = id;
    this.#sender = sender;
    this.#route = route;
    void this.#watchEnd(isWorker);
  }

  /** Aborted for a worker when the requester or a node ends the task. Its handler should return. */
  get signal(): AbortSignal {
    return this.#interruption.signal;
  }

  /** Whether this side has sent or received a terminal state. */
  get isFinished(): boolean {
    return this.#isFinished;
  }

  /** Sends the peer a message, sets the task's state if given, and waits until it is durable. */
  async sendUpdate(
    payload: unknown,
    state?: TaskState,
    options: Pick<SubmitOptions, "headers"> = {},
  ): Promise<void> {
    await this.submitUpdate({ state, payload: encodePayload(payload) }, options);
  }

  cancel(): Promise<void> {
    return this.sendUpdate("", "canceled");
  }

  /**
   * Returns the peer's next message, or nothing after a terminal state was sent or returned.
   * Throws `TaskError` if a node ended the task.
   */
  async receiveUpdate(): Promise<Message | undefined> {
    if (this.#isFinished) return undefined;
    const message = await this.#route.receiveMessage();
    this.#recordState(message?.task?.state);
    return message;
  }

  /** Skips the remaining updates and returns the last one. Throws `TaskError` unless completed. */
  async waitForResult(): Promise<Message> {
    for await (const message of this) {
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
    request: { state?: TaskState; payload?: object; reason?: string },
    options: SubmitOptions = {},
  ): Promise<void> {
    this.#isFinishing ||= isTerminal(request.state);
    await this.#sender.submitTaskUpdate(this.id, request, options);
    this.#recordState(request.state);
  }

  #recordState(state?: TaskState | null): void {
    if (!isTerminal(state)) return;
    this.#isFinished = true;
    this.#route.close();
  }

  async #watchEnd(isWorker: boolean): Promise<void> {
    const error = await this.#sender.tracker.waitForEnd(`task/${this.id}`);
    if (error || (isWorker && !this.#isFinishing)) {
      const reason = error ?? new TaskError(this.id, "canceled");
      this.#route.close(reason);
      this.#interruption.abort(reason);
    } else if (!this.#isFinished) {
      const closeRoute = () =>
        this.#route.close(new TaskError(this.id, "failed", "outcome_unknown"));
      setTimeout(closeRoute, LAST_MESSAGE_TIMEOUT_MS).unref();
    }
  }
}
