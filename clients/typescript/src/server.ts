/** Runs an application's handlers, once per message and once per task. */

import type { Consumer, ConsumerOptions, Settlement } from "./consumer.js";
import { ApiError, RetryLaterError, unwrapError, ZoweaveError } from "./errors.js";
import type { Sender } from "./sender.js";
import { Task } from "./task.js";
import { traceHandler } from "./tracing.js";
import type { Message } from "./types.js";

/** What has no handler is rejected. No exception's text is sent to the peer. */
export interface ServeOptions extends ConsumerOptions {
  /**
   * The message is acknowledged when the handler finishes. If its sender awaits a reply, a result
   * other than `undefined` is sent as the reply. An exception rejects the message.
   */
  onMessage?: (message: Message) => unknown;
  /** The result completes the task, and an exception fails it. */
  onTask?: (request: Message, task: Task) => unknown;
  /** Gets each handler's exception. By default, `console.error`. */
  onError?: (error: unknown) => void;
}

/** Running handlers. Closing the client closes its servers. */
export class Server {
  /** Resolves once the server is closed, and rejects if the node refuses to be polled. */
  readonly closed: Promise<void>;
  readonly #getSender: (agent: string) => Sender;
  readonly #options: ServeOptions;
  readonly #consumer: Consumer;
  /** The node's limit does not count a handler whose claim it has lost, as in a restore. */
  readonly #waiting: { message: Message; task?: Task }[] = [];
  readonly #handlers = new Set<Promise<void>>();
  readonly #stop = new AbortController();

  /** @internal */
  constructor(getSender: (agent: string) => Sender, consumer: Consumer, options: ServeOptions) {
    this.#getSender = getSender;
    this.#options = options;
    this.#consumer = consumer;
    this.closed = this.#runUntilClosed();
  }

  /** Starts no further handler, and waits until the running ones are settled. */
  close(): Promise<void> {
    this.#stop.abort();
    this.#startWaitingHandlers();
    return this.closed;
  }

  async #runUntilClosed(): Promise<void> {
    await this.#dispatchMessages(this.#stop.signal).catch((error: Error) => {
      this.#waiting.length = 0;
      throw error;
    });
    if (this.#handlers.size > 0) {
      // A poll with a limit of 0 keeps the running handlers' claims from holding back other messages.
      const draining = new AbortController();
      const handlers = Promise.allSettled(this.#handlers).then(() => draining.abort());
      await Promise.all([this.#dispatchMessages(draining.signal, 0), handlers]);
    }
    await this.#consumer.close();
  }

  async #dispatchMessages(signal: AbortSignal, maxInFlight?: number): Promise<void> {
    for await (const messages of this.#consumer.pollMessages(signal, maxInFlight)) {
      for (const message of messages) this.#dispatchMessage(message);
    }
  }

  #dispatchMessage(message: Message): void {
    const context = message.task?.role === "worker" ? message.task : undefined;
    if (!context) {
      this.#waiting.push({ message });
    } else if (context.state === "submitted") {
      this.#waiting.push({
        message,
        task: Task.fromRequest(this.#getSender(message.agent), context.id, message),
      });
    } else {
      // Another consumer has left this task. Rejecting its input fails it, if it is open.
      const isInput = context.state !== "canceled";
      this.#consumer.settleMessage(message, isInput ? "reject" : "acknowledge");
    }
    this.#startWaitingHandlers();
  }

  #startWaitingHandlers(): void {
    const { concurrency = 1 } = this.#options;
    while (
      this.#waiting.length > 0 &&
      (this.#stop.signal.aborted || this.#handlers.size < concurrency)
    ) {
      const { message, task } = this.#waiting.shift()!;
      if (!this.#stop.signal.aborted && !task?.signal.aborted) {
        this.#trackHandler(
          task ? this.#runTaskHandler(message, task) : this.#runMessageHandler(message),
        );
      } else {
        this.#consumer.settleMessage(message, "release");
      }
    }
  }

  #trackHandler(handler: Promise<void>): void {
    this.#handlers.add(handler);
    void handler.finally(() => {
      this.#handlers.delete(handler);
      this.#startWaitingHandlers();
    });
  }

  async #runMessageHandler(message: Message): Promise<void> {
    const { onMessage, onError = console.error } = this.#options;
    let settlement: Settlement = "reject";
    try {
      const reply = await traceHandler(message, () => onMessage?.(message));
      if (reply !== undefined && message.replyQueue) {
        await this.#getSender(message.agent)
          .submitReply(message, reply)
          .catch((error) => {
            // The message was processed, even if it expired before the node took the reply.
            const cause = unwrapError(error);
            if (cause instanceof ZoweaveError && cause.isTransient) settlement = "acknowledge";
            throw error;
          });
      }
      if (onMessage) settlement = "acknowledge";
    } catch (error) {
      if (error instanceof RetryLaterError) settlement = error;
      else onError(error);
    } finally {
      this.#consumer.settleMessage(message, settlement);
    }
  }

  /** Holds the claim of the request, so that the task stays with this consumer and fails with it. */
  async #runTaskHandler(request: Message, task: Task): Promise<void> {
    const { onTask, onError = console.error } = this.#options;
    let settlement: Settlement = "reject";
    try {
      const result = onTask ? await traceHandler(request, () => onTask(request, task)) : "";
      if (task.isSuspended) settlement = "suspend";
      else if (!task.isFinished) await task.sendUpdate(result, onTask ? "completed" : "rejected");
    } catch (error) {
      if (error instanceof RetryLaterError) {
        // No chunk of this attempt may follow one of the next.
        await task.flushNow();
        settlement = error;
        return;
      }
      const code = error instanceof ApiError ? error.code : undefined;
      const isInterrupted = task.signal.aborted || (code === "task_ended" && task.hasEnded);
      const reason = code === "too_large" ? code : "handler_error";
      if (!task.hasEnded) await task.submitFailure(reason).catch(onError);
      if (!isInterrupted) onError(error);
    } finally {
      // A rejection makes the node fail a task that would stay open without a handler.
      this.#consumer.settleMessage(request, task.hasEnded ? "acknowledge" : settlement);
    }
  }
}
