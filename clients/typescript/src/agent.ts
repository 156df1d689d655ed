/** Acting as one agent: messages, requests, tasks and handlers. */

import { ReplyTimeoutError } from "./errors.js";
import { ReplyQueue } from "./router.js";
import { Sender } from "./sender.js";
import { type ServeOptions, Server } from "./server.js";
import { Task } from "./task.js";
import type { Transport } from "./transport.js";
import type { Message, SendOptions, TaskOptions } from "./types.js";

const DEFAULT_REQUEST_TTL_MS = 60_000;

export type AgentJson = Pick<Agent, "name" | "id" | "address">;

/** Calls continue across restarts of the node. A send is repeated for up to five minutes. */
export class Agent {
  readonly name: string;
  readonly id: string;
  readonly address: string;
  readonly #sender: Sender;
  readonly #replies: ReplyQueue;
  readonly #servers: Server[] = [];

  /** @internal */
  constructor(transport: Transport, info: AgentJson) {
    ({ name: this.name, id: this.id, address: this.address } = info);
    this.#sender = new Sender(transport, info.name);
    this.#replies = new ReplyQueue(transport, info.name);
  }

  /** Returns the message's id once it is delivered. Throws `DeliveryError` if it fails. */
  async send(to: string, payload: unknown, options: SendOptions = {}): Promise<string> {
    const messageId = await this.submit(to, payload, options);
    await this.waitForOutcome(messageId);
    return messageId;
  }

  /** Returns the message's id once it is durable in the node's outbox. */
  submit(to: string, payload: unknown, options: SendOptions = {}): Promise<string> {
    return this.#sender.submitMessage(to, payload, options);
  }

  /** Waits until a submitted message is delivered. Throws `DeliveryError` if it fails. */
  async waitForOutcome(messageId: string): Promise<void> {
    const error = await this.#sender.tracker.waitForEnd(`message/${messageId}`);
    if (error) throw error;
  }

  /** Returns the recipient's reply. Throws `ReplyTimeoutError` after `ttlMs`, by default 60 s. */
  request(to: string, payload: unknown, options: SendOptions = {}): Promise<Message> {
    const { ttlMs = DEFAULT_REQUEST_TTL_MS } = options;
    let timer: NodeJS.Timeout;
    const timeout = new Promise<never>((_, reject) => {
      timer = setTimeout(() => reject(new ReplyTimeoutError(ttlMs)), ttlMs);
    });
    const reply = this.#fetchReply(to, payload, { ...options, ttlMs }, timeout);
    return Promise.race([reply, timeout]).finally(() => clearTimeout(timer));
  }

  async openTask(to: string, payload: unknown, options: TaskOptions = {}): Promise<Task> {
    const submit = (queue: string) => this.#sender.submitTask(to, payload, options, queue);
    const { id, route } = await this.#replies.openRoute("task", submit);
    return new Task(this.#sender, id, route);
  }

  /** Starts running handlers in the background. */
  serve(options: ServeOptions): Server {
    const server = new Server(this.#sender, options);
    this.#servers.push(server);
    return server;
  }

  /** @internal */
  closeServers(): Promise<void>[] {
    return this.#servers.map((server) => server.close());
  }

  /** @internal */
  async close(): Promise<void> {
    await this.#sender.waitUntilEmpty();
    await this.#replies.close();
  }

  async #fetchReply(
    to: string,
    payload: unknown,
    options: SendOptions,
    timeout: Promise<never>,
  ): Promise<Message> {
    const submit = (queue: string) => this.#sender.submitMessage(to, payload, options, queue);
    const { id, route } = await this.#replies.openRoute("message", submit);
    Promise.all([timeout, this.waitForOutcome(id)]).catch((error: Error) => route.close(error));
    try {
      const recipient = await this.#getRecipient(to, id);
      for (;;) {
        const reply = await route.receiveMessage();
        if (reply?.sender === recipient) return reply;
      }
    } finally {
      route.close();
    }
  }

  async #getRecipient(address: string, messageId: string): Promise<string> {
    if (address.includes("@")) return address.slice(0, address.indexOf("@")).trim();
    const path = `/v1/agents/${this.name}/messages/${messageId}`;
    return (await this.#sender.transport.retryRequest<{ recipient: string }>("GET", path))
      .recipient;
  }
}
