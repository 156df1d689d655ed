/**
 * A queue that only one agent handle reads, for its requests' replies and its tasks' updates.
 *
 * A message can overtake the response that tells its call the id to await. One with no route is
 * therefore kept until the calls that were open at its arrival have ended. Others pass it.
 */

import type { Consumer, ConsumerOptions } from "./consumer.js";
import { ClosedError } from "./errors.js";
import { generateName } from "./names.js";
import { type Route, Router } from "./router.js";
import { MAX_BATCH_ITEMS } from "./transport.js";
import type { Message, Subject, TaskJson } from "./types.js";

const MAX_ATTEMPTS = 2 ** 32 - 1;

/** The replies to one request. Concurrent calls with one idempotency key share it. */
export class ReplyRoute {
  messageId = "";
  callCount = 0;
  readonly #replies = new Map<string, Message>();
  readonly #readers: (() => void)[] = [];
  #error?: Error;

  addReply(message: Message): void {
    if (!this.#replies.has(message.sender)) this.#replies.set(message.sender, message);
    this.#readers.splice(0).forEach((resolve) => resolve());
  }

  setError(error: Error): void {
    this.#error ??= error;
    this.#readers.splice(0).forEach((resolve) => resolve());
  }

  async waitForReply(sender: string): Promise<Message> {
    for (;;) {
      const reply = this.#replies.get(sender);
      if (reply) return reply;
      if (this.#error) throw this.#error;
      await new Promise<void>((resolve) => this.#readers.push(resolve));
    }
  }
}

export class ReplyQueue {
  readonly name = generateName();
  readonly consumer: Consumer;
  readonly #router: Router;
  readonly #stop = new AbortController();
  /** By the request's id, and by its idempotency key. */
  readonly #replyRoutes = new Map<string, ReplyRoute>();
  readonly #keyedRoutes = new Map<string | undefined, ReplyRoute>();
  #callCount = 0;
  readonly #openCalls = new Set<number>();
  /** Each message has `#callCount` at its arrival. */
  readonly #unrouted = new Map<Subject, { callCount: number; message: Message }[]>();
  #polling?: Promise<void>;

  constructor(createConsumer: (options: ConsumerOptions) => Consumer) {
    // With `redeliver`, a lost lease returns the unread messages to the queue.
    this.consumer = createConsumer({
      queue: this.name,
      concurrency: MAX_BATCH_ITEMS,
      redeliver: true,
      maxAttempts: MAX_ATTEMPTS,
      redeliverDelayMs: 0,
    });
    this.#router = new Router(this.consumer);
  }

  /** Runs a call that may add a route. */
  async expectRoute<T>(call: (number: number) => T | Promise<T>): Promise<T> {
    this.#stop.signal.throwIfAborted();
    this.#polling ??= this.#routeReplies().catch((error: Error) => {
      // The next call polls again.
      this.#polling = undefined;
      this.#failRoutes(error);
    });
    const number = ++this.#callCount;
    this.#openCalls.add(number);
    try {
      return await call(number);
    } finally {
      this.#openCalls.delete(number);
      this.#settleUnexpectedMessages();
    }
  }

  async runWithReplyRoute<T>(
    key: string | undefined,
    call: (route: ReplyRoute) => Promise<T>,
  ): Promise<T> {
    const route = this.#keyedRoutes.get(key) ?? new ReplyRoute();
    if (key !== undefined) this.#keyedRoutes.set(key, route);
    route.callCount++;
    try {
      return await call(route);
    } finally {
      if (--route.callCount === 0) {
        this.#keyedRoutes.delete(key);
        this.#replyRoutes.delete(route.messageId);
      }
    }
  }

  addReplyRoute(messageId: string, route: ReplyRoute, callNumber: number): void {
    // The call has timed out during its submission.
    if (route.callCount === 0) return;
    route.messageId = messageId;
    this.#replyRoutes.set(messageId, route);
    this.#handleUnroutedMessages(`message/${messageId}`, callNumber);
  }

  addTaskRoute(fields: TaskJson): Route {
    const { id, deadline = 0, request_send_id, expired_count = 0, evicted_count = 0 } = fields;
    // An earlier deadline belongs to an earlier task with the same idempotency key.
    this.#router.settleTask(id, "acknowledge", ({ task }) => task!.deadline < deadline);
    const route = this.#router.addRoute(id, fields.deadline);
    route.requestSendId = request_send_id;
    route.expiredCount = expired_count;
    route.unreportedCount = expired_count + evicted_count;
    this.#handleUnroutedMessages(`task/${id}`);
    return route;
  }

  async close(): Promise<void> {
    const isRunning = this.#polling !== undefined && !this.#stop.signal.aborted;
    this.#stop.abort(new ClosedError());
    this.#failRoutes(new ClosedError());
    await this.#polling;
    this.#unrouted.clear();
    this.#router.discardMessages();
    if (isRunning) await this.consumer.close();
  }

  async #routeReplies(): Promise<void> {
    for await (const messages of this.consumer.pollMessages(this.#stop.signal)) {
      for (const message of messages) this.#handleMessage(message);
      this.#settleUnexpectedMessages();
    }
  }

  #handleUnroutedMessages(subject: Subject, callNumber = 0): void {
    const entries = this.#unrouted.get(subject) ?? [];
    this.#unrouted.delete(subject);
    for (const { callCount, message } of entries) {
      // A reply that preceded the call may answer an earlier request with the same key.
      if (callCount < callNumber) this.consumer.settleMessage(message, "reject");
      else this.#handleMessage(message);
    }
  }

  #handleMessage(message: Message): void {
    const { task, replyTo = "" } = message;
    if (task && this.#router.listRoutes(task.id).length > 0) {
      return this.#router.routeMessage(task.id, message);
    }
    const route = task ? undefined : this.#replyRoutes.get(replyTo);
    if (route) {
      route.addReply(message);
      return this.consumer.settleMessage(message, "acknowledge");
    }
    const subject: Subject = task ? `task/${task.id}` : `message/${replyTo}`;
    const entries = this.#unrouted.get(subject) ?? [];
    entries.push({ callCount: this.#callCount, message });
    this.#unrouted.set(subject, entries);
  }

  #settleUnexpectedMessages(): void {
    for (const [subject, entries] of this.#unrouted) {
      const [oldestCall = Infinity] = this.#openCalls;
      if (entries[0]!.callCount >= oldestCall) return;
      this.#unrouted.delete(subject);
      for (const { message } of entries) {
        if (message.task) this.#router.routeMessage(message.task.id, message);
        else this.consumer.settleMessage(message, "reject");
      }
    }
  }

  #failRoutes(error: Error): void {
    this.#router.failRoutes(error);
    for (const route of this.#replyRoutes.values()) route.setError(error);
  }
}
