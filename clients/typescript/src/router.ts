/**
 * Hands replies and task messages to the calls that await them.
 *
 * A routed message is acknowledged at once and buffered, so that one unread task cannot use up the
 * consumer's claims and stall the others.
 */

import type { Consumer, ConsumerOptions } from "./consumer.js";
import { ApiError, ClosedError, TaskError } from "./errors.js";
import { generateName } from "./names.js";
import { MAX_BATCH_ITEMS } from "./transport.js";
import { decodeMessage, isTerminal, type Message, type Subject, type TaskJson } from "./types.js";

/** The unread bytes of one route. A message beyond them is rejected, and ends the route. */
const MAX_BUFFERED_BYTES = 256 << 20;
/** What a message costs in addition to its payload. */
const MESSAGE_OVERHEAD_BYTES = 4096;

/** The unread messages about one subject. */
export class Route {
  readonly #buffered: { message: Message; size: number }[] = [];
  readonly #readers: (() => void)[] = [];
  #byteCount = 0;
  #closure?: { error?: Error };
  /** It is returned after `#unreadCount` messages, unless it is among them. */
  #replay?: Message | TaskError;
  #unreadCount = 0;
  #replayedId?: string;

  constructor(private readonly handleClose: () => void) {}

  /** Adds a resumed task's question or end, which an earlier reader may have consumed. */
  setReplay(task: TaskJson): void {
    this.#unreadCount = task.unread_count ?? 0;
    const fields = isTerminal(task.state) ? task.result : task.question;
    if (fields) this.#replay = decodeMessage(fields);
    else if (isTerminal(task.state)) this.#replay = new TaskError(task.id, task.state, task.reason);
  }

  /** Returns false if the buffer is full. */
  addMessage(message: Message): boolean {
    const { payload } = message;
    const hasLength = typeof payload === "string" || payload instanceof Uint8Array;
    const size = (hasLength ? payload : JSON.stringify(payload)).length + MESSAGE_OVERHEAD_BYTES;
    if (this.#byteCount + size > MAX_BUFFERED_BYTES) {
      this.close(
        new ApiError("too_large", `the unread messages exceed ${MAX_BUFFERED_BYTES} bytes`),
      );
      return false;
    }
    this.#buffered.push({ message, size });
    this.#byteCount += size;
    this.#readers.shift()?.();
    if (isTerminal(message.task?.state)) this.close();
    return true;
  }

  /** Once the buffer is empty, `receiveMessage` throws `error`, or else returns nothing. */
  close(error?: Error): void {
    this.#closure ??= { error };
    this.handleClose();
    this.#readers.splice(0).forEach((resolve) => resolve());
  }

  async receiveMessage(): Promise<Message | undefined> {
    const replay = this.#replay;
    if (replay && this.#unreadCount <= 0) {
      if (replay instanceof TaskError) throw replay;
      [this.#replay, this.#replayedId] = [undefined, replay.id];
      return replay;
    }
    const message = await this.#takeBufferedMessage();
    this.#unreadCount--;
    if (!(replay instanceof TaskError) && replay?.id === message?.id) this.#replay = undefined;
    return message && message.id === this.#replayedId ? this.receiveMessage() : message;
  }

  async #takeBufferedMessage(): Promise<Message | undefined> {
    while (this.#buffered.length === 0 && !this.#closure) {
      await new Promise<void>((resolve) => this.#readers.push(resolve));
    }
    const entry = this.#buffered.shift();
    if (!entry && this.#closure?.error) throw this.#closure.error;
    this.#byteCount -= entry?.size ?? 0;
    return entry?.message;
  }
}

export class Router {
  readonly #routes = new Map<Subject, Route>();

  addRoute(subject: Subject): Route {
    const route = new Route(() => {
      // A call with the same idempotency key may have replaced this route.
      if (this.#routes.get(subject) === route) this.#routes.delete(subject);
    });
    this.#routes.set(subject, route);
    return route;
  }

  /** Returns whether a route took the message. */
  routeMessage(message: Message): boolean {
    return this.#routes.get(getSubject(message))?.addMessage(message) ?? false;
  }

  closeRoutes(error: Error): void {
    for (const route of this.#routes.values()) route.close(error);
  }
}

/**
 * A queue that only one agent handle reads, for its requests' replies and its tasks' updates.
 *
 * A reply can overtake the response that tells its call the id to await. A message with no route
 * is therefore kept until the calls that were open at its arrival have ended. Others pass it.
 */
export class ReplyQueue {
  readonly name = generateName();
  readonly consumer: Consumer;
  readonly #router = new Router();
  readonly #stop = new AbortController();
  #callCount = 0;
  readonly #openCalls = new Set<number>();
  /** Each subject has `#callCount` at its first message's arrival. */
  readonly #unrouted = new Map<Subject, { callCount: number; messages: Message[] }>();
  #polling?: Promise<void>;

  constructor(createConsumer: (options: ConsumerOptions) => Consumer) {
    this.consumer = createConsumer({ queue: this.name, concurrency: MAX_BATCH_ITEMS });
  }

  /** Runs a call that may add a route. */
  async expectRoute<T>(call: () => T | Promise<T>): Promise<T> {
    this.#stop.signal.throwIfAborted();
    this.#polling ??= this.#routeReplies().catch((error: Error) => this.#stopRouting(error));
    const number = ++this.#callCount;
    this.#openCalls.add(number);
    try {
      return await call();
    } finally {
      this.#openCalls.delete(number);
      this.#settleUnexpectedMessages();
    }
  }

  addRoute(subject: Subject): Route {
    const route = this.#router.addRoute(subject);
    const messages = this.#unrouted.get(subject)?.messages ?? [];
    this.#unrouted.delete(subject);
    for (const message of messages) this.#handleMessage(message);
    return route;
  }

  async close(): Promise<void> {
    const isRunning = this.#polling !== undefined && !this.#stop.signal.aborted;
    this.#stopRouting(new ClosedError());
    await this.#polling;
    if (isRunning) await this.consumer.close();
  }

  async #routeReplies(): Promise<void> {
    for await (const messages of this.consumer.pollMessages(this.#stop.signal)) {
      for (const message of messages) this.#handleMessage(message);
      this.#settleUnexpectedMessages();
    }
  }

  #handleMessage(message: Message): void {
    if (this.#router.routeMessage(message))
      return this.consumer.settleMessage(message, "acknowledge");
    const entry = this.#unrouted.get(getSubject(message)) ?? {
      callCount: this.#callCount,
      messages: [],
    };
    entry.messages.push(message);
    this.#unrouted.set(getSubject(message), entry);
  }

  #settleUnexpectedMessages(): void {
    for (const [subject, { callCount, messages }] of this.#unrouted) {
      const [oldestCall = Infinity] = this.#openCalls;
      if (callCount >= oldestCall) return;
      this.#unrouted.delete(subject);
      for (const message of messages) {
        // The node keeps a task's question and result for `resumeTask`.
        this.consumer.settleMessage(message, message.task ? "acknowledge" : "reject");
      }
    }
  }

  #stopRouting(error: Error): void {
    this.#stop.abort(error);
    this.#unrouted.clear();
    this.#router.closeRoutes(error);
  }
}

function getSubject(message: Message): Subject {
  return message.task ? `task/${message.task.id}` : `message/${message.replyTo}`;
}
