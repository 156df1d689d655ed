/**
 * A queue that only one agent handle reads, for the replies to its requests.
 *
 * A message can overtake the response that tells its call the id to await. One with no route is
 * therefore kept until the calls that were open at its arrival have ended. Others pass it.
 */

import type { Consumer, ConsumerOptions } from "./consumer.js";
import { ClosedError } from "./errors.js";
import { generateName } from "./names.js";
import { MAX_BATCH_ITEMS } from "./transport.js";
import type { Message } from "./types.js";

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
  readonly #stop = new AbortController();
  /** By the request's id, and by its idempotency key. */
  readonly #replyRoutes = new Map<string, ReplyRoute>();
  readonly #keyedRoutes = new Map<string | undefined, ReplyRoute>();
  #callCount = 0;
  readonly #openCalls = new Set<number>();
  /** By the request's id. Each message has `#callCount` at its arrival. */
  readonly #unrouted = new Map<string, { callCount: number; message: Message }[]>();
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
    for (const { callCount, message } of this.#unrouted.get(messageId) ?? []) {
      // A reply that preceded the call may answer an earlier request with the same key.
      if (callCount < callNumber) this.consumer.settleMessage(message, "reject");
      else this.#handleMessage(message);
    }
    this.#unrouted.delete(messageId);
  }

  async close(): Promise<void> {
    const isRunning = this.#polling !== undefined && !this.#stop.signal.aborted;
    this.#stop.abort(new ClosedError());
    this.#failRoutes(new ClosedError());
    await this.#polling;
    this.#unrouted.clear();
    if (isRunning) await this.consumer.close();
  }

  async #routeReplies(): Promise<void> {
    for await (const messages of this.consumer.pollMessages(this.#stop.signal)) {
      for (const message of messages) this.#handleMessage(message);
      this.#settleUnexpectedMessages();
    }
  }

  #handleMessage(message: Message): void {
    const { replyTo = "" } = message;
    const route = this.#replyRoutes.get(replyTo);
    if (route) {
      route.addReply(message);
      return this.consumer.settleMessage(message, "acknowledge");
    }
    const entries = this.#unrouted.get(replyTo) ?? [];
    entries.push({ callCount: this.#callCount, message });
    this.#unrouted.set(replyTo, entries);
  }

  #settleUnexpectedMessages(): void {
    for (const [requestId, entries] of this.#unrouted) {
      const [oldestCall = Infinity] = this.#openCalls;
      if (entries[0]!.callCount >= oldestCall) return;
      this.#unrouted.delete(requestId);
      for (const { message } of entries) this.consumer.settleMessage(message, "reject");
    }
  }

  #failRoutes(error: Error): void {
    for (const route of this.#replyRoutes.values()) route.setError(error);
  }
}
