/**
 * Hands replies and task messages to the calls that await them.
 *
 * A routed message is acknowledged at once and buffered, so that one unread task cannot use up the
 * consumer's claims and stall the others.
 */

import { randomUUID } from "node:crypto";

import { Consumer } from "./consumer.js";
import { ClosedError } from "./errors.js";
import { MAX_BATCH_ITEMS, type Transport } from "./transport.js";
import { isTerminal, type Message, type Subject } from "./types.js";

/** The unread bytes of one route. A message beyond them is rejected, which fails its task. */
const MAX_BUFFERED_BYTES = 256 << 20;
/** What a message costs in addition to its payload. */
const MESSAGE_OVERHEAD_BYTES = 4096;

/** The unread messages about one subject. */
export class Route {
  readonly #buffered: { message: Message; size: number }[] = [];
  readonly #readers: (() => void)[] = [];
  #byteCount = 0;
  #closure?: { error?: Error };

  constructor(private readonly handleClose: () => void) {}

  /** Returns false if the buffer is full. */
  addMessage(message: Message): boolean {
    const { payload } = message;
    const hasLength = typeof payload === "string" || payload instanceof Uint8Array;
    const size = (hasLength ? payload : JSON.stringify(payload)).length + MESSAGE_OVERHEAD_BYTES;
    if (this.#byteCount + size > MAX_BUFFERED_BYTES) return false;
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
    const route = this.#routes.get(
      message.task ? `task/${message.task.id}` : `message/${message.replyTo}`,
    );
    return route?.addMessage(message) ?? false;
  }

  closeRoutes(error: Error): void {
    for (const route of this.#routes.values()) route.close(error);
  }
}

/** A queue that only one agent handle reads, for its requests' replies and its tasks' updates. */
export class ReplyQueue {
  readonly #name = randomUUID();
  readonly #router = new Router();
  readonly #consumer: Consumer;
  readonly #stop = new AbortController();
  /** A reply can overtake the response with its id, so a message with no route awaits these. */
  readonly #unroutedCalls = new Set<Promise<unknown>>();
  #polling?: Promise<void>;

  constructor(transport: Transport, agent: string) {
    this.#consumer = new Consumer(transport, agent, {
      queue: this.#name,
      concurrency: MAX_BATCH_ITEMS,
    });
  }

  /** Returns the id that `submit` yields, and the route of the answers. */
  openRoute(
    kind: "message" | "task",
    submit: (replyQueue: string) => Promise<string>,
  ): Promise<{ id: string; route: Route }> {
    this.#stop.signal.throwIfAborted();
    this.#polling ??= this.#routeReplies().catch((error: Error) => this.#stopRouting(error));
    const call = submit(this.#name).then((id) => ({
      id,
      route: this.#router.addRoute(`${kind}/${id}`),
    }));
    this.#unroutedCalls.add(call);
    return call.finally(() => this.#unroutedCalls.delete(call));
  }

  async close(): Promise<void> {
    const isRunning = this.#polling !== undefined && !this.#stop.signal.aborted;
    this.#stopRouting(new ClosedError());
    await this.#polling;
    if (isRunning) await this.#consumer.close();
  }

  async #routeReplies(): Promise<void> {
    for await (const messages of this.#consumer.pollMessages(this.#stop.signal)) {
      for (const message of messages) {
        const isRouted = this.#router.routeMessage(message) || (await this.#routeLater(message));
        this.#consumer.settleMessage(message, isRouted ? "acknowledge" : "reject");
      }
    }
  }

  async #routeLater(message: Message): Promise<boolean> {
    await Promise.allSettled(this.#unroutedCalls);
    return this.#router.routeMessage(message);
  }

  #stopRouting(error: Error): void {
    this.#stop.abort(error);
    this.#router.closeRoutes(error);
  }
}
