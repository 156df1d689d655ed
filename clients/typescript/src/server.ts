/** Runs an application's handlers, once per message and once per task. */

import type { Consumer, ConsumerOptions } from "./consumer.js";
import { ApiError } from "./errors.js";
import { Router } from "./router.js";
import type { Sender } from "./sender.js";
import { Task } from "./task.js";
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
  readonly #sender: Sender;
  readonly #options: ServeOptions;
  readonly #consumer: Consumer;
  readonly #router = new Router();
  readonly #handlers = new Set<Promise<void>>();
  readonly #stop = new AbortController();

  /** @internal */
  constructor(sender: Sender, consumer: Consumer, options: ServeOptions) {
    this.#sender = sender;
    this.#options = options;
    this.#consumer = consumer;
    this.closed = this.#runUntilClosed();
  }

  /** Starts no further handler, and waits until the running ones are settled. */
  close(): Promise<void> {
    this.#stop.abort();
    return this.closed;
  }

  async #runUntilClosed(): Promise<void> {
    await this.#dispatchMessages(this.#stop.signal);
    if (this.#handlers.size > 0) {
      // With a limit of 0, the running handlers still get their tasks' messages.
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
    if (context && context.state !== "submitted") {
      // Input for a handler that no longer runs is rejected, which fails the task.
      const isHandled = this.#router.routeMessage(message) || context.state === "canceled";
      this.#consumer.settleMessage(message, isHandled ? "acknowledge" : "reject");
    } else if (this.#stop.signal.aborted) {
      this.#consumer.settleMessage(message, "release");
    } else if (context) {
      const route = this.#router.addRoute(`task/${context.id}`);
      const task = new Task(this.#sender, context.id, route, true);
      this.#trackHandler(this.#runTaskHandler(message, task));
    } else {
      this.#trackHandler(this.#runMessageHandler(message));
    }
  }

  #trackHandler(handler: Promise<void>): void {
    this.#handlers.add(handler);
    void handler.then(() => this.#handlers.delete(handler));
  }

  async #runMessageHandler(message: Message): Promise<void> {
    const { onMessage, onError = console.error } = this.#options;
    let isHandled = false;
    try {
      const reply = await onMessage?.(message);
      if (reply !== undefined && message.replyQueue) {
        const options = { queue: message.replyQueue, replyTo: message.id };
        await this.#sender.submitMessage(message.senderAddress, reply, options);
      }
      isHandled = onMessage !== undefined;
    } catch (error) {
      onError(error);
    } finally {
      this.#consumer.settleMessage(message, isHandled ? "acknowledge" : "reject");
    }
  }

  /** Holds the claim of the request, so that the task stays with this consumer and fails with it. */
  async #runTaskHandler(request: Message, task: Task): Promise<void> {
    const { onTask, onError = console.error } = this.#options;
    try {
      const result = onTask ? await onTask(request, task) : "";
      if (!task.isFinished) await task.sendUpdate(result, onTask ? "completed" : "rejected");
    } catch (error) {
      const code = error instanceof ApiError ? error.code : undefined;
      if (task.signal.aborted || code === "task_ended") return;
      const reason = code === "too_large" ? code : "handler_error";
      if (!task.isFinished) await task.submitUpdate({ state: "failed", reason }).catch(onError);
      onError(error);
    } finally {
      this.#consumer.settleMessage(request, "acknowledge");
    }
  }
}
