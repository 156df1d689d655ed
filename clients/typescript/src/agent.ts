/** Acting as one agent: messages, requests, tasks and handlers. */

import { Channel, type ChannelOptions } from "./channel.js";
import { Consumer, type ConsumerOptions } from "./consumer.js";
import { ApiError, ReplyTimeoutError, throwAsSubmitted } from "./errors.js";
import { submitFile, uploadFile } from "./files.js";
import type { LeaseKeeper } from "./lease.js";
import { generateName } from "./names.js";
import { ReplyQueue, type ReplyRoute } from "./replies.js";
import type { Sender } from "./sender.js";
import { type ServeOptions, Server } from "./server.js";
import { Task } from "./task.js";
import { MAX_BATCH_ITEMS } from "./transport.js";
import {
  type DeadLetter,
  type DeadLetterJson,
  decodeDeadLetter,
  decodePendingMessage,
  decodeQueue,
  type FileInfo,
  type Message,
  type OutcomeJson,
  type PendingMessage,
  type PendingMessageJson,
  type QueueInfo,
  type QueueJson,
  type ResumeOptions,
  type SendFileOptions,
  type SendOptions,
  type TaskOptions,
} from "./types.js";

const DEFAULT_REQUEST_TTL_MS = 60_000;

export type AgentJson = Pick<Agent, "name" | "id" | "address">;

/** Calls continue across restarts of the node. A send is repeated for up to five minutes. */
export class Agent {
  readonly name: string;
  readonly id: string;
  readonly address: string;
  readonly #sender: Sender;
  readonly #replies: ReplyQueue;
  /** No consumer polls it. It tells the tasks of this handle from those that it must resume. */
  readonly #taskQueue = generateName();
  readonly #createConsumer: (options: ConsumerOptions) => Consumer;
  readonly #servers: Server[] = [];
  /** The send ids of the last listing, by message id and this handle's send id at that time. */
  #listedSendIds = new Map<string, string | undefined>();

  /** @internal */
  constructor(sender: Sender, leases: LeaseKeeper, info: AgentJson) {
    ({ name: this.name, id: this.id, address: this.address } = info);
    this.#sender = sender;
    this.#createConsumer = (options) =>
      new Consumer(sender.transport, leases, [info.name], options);
    this.#replies = new ReplyQueue(this.#createConsumer);
  }

  /** Returns the message's id once it is delivered. Throws `DeliveryError` if it fails. */
  async send(to: string, payload: unknown, options: SendOptions = {}): Promise<string> {
    const messageId = await this.submit(to, payload, options);
    await this.waitForOutcome(messageId).catch(throwAsSubmitted);
    return messageId;
  }

  /** Returns the message's id once it is durable in the node's outbox. */
  submit(to: string, payload: unknown, options: SendOptions = {}): Promise<string> {
    return this.#sender.submitMessage(to, payload, options);
  }

  /** As `send`, for a file of any size. A repeated call continues an interrupted upload. */
  async sendFile(to: string, path: string, options: SendFileOptions = {}): Promise<string> {
    const messageId = await this.submitFile(to, path, options);
    await this.waitForOutcome(messageId).catch(throwAsSubmitted);
    return messageId;
  }

  /** Returns the message's id once the node has the message and the whole file. */
  submitFile(to: string, path: string, options: SendFileOptions = {}): Promise<string> {
    return submitFile(this.#sender.transport, this.name, path, options, this.submit.bind(this, to));
  }

  /** Returns a payload for one message, reply or task, which must follow within an hour. */
  uploadFile(path: string, { name }: { name?: string } = {}): Promise<FileInfo> {
    return uploadFile(this.#sender.transport, this.name, path, name);
  }

  /** Creates a channel that this agent owns. An existing one is returned unchanged. */
  createChannel(name: string, options: ChannelOptions = {}): Promise<Channel> {
    return Channel.create(this.#sender.transport, this.name, name, options);
  }

  /** Waits until the owner of `OWNER/NAME` has admitted this agent, or throws `not_member`. */
  joinChannel(address: string): Promise<Channel> {
    return Channel.join(this.#sender.transport, this.name, address);
  }

  /**
   * Waits until a submitted message is delivered. Throws `DeliveryError` if it fails. `sendId`, from
   * `listPendingMessages`, selects among the messages that have used the same idempotency key. The
   * default is this handle's last one.
   */
  async waitForOutcome(messageId: string, { sendId }: { sendId?: string } = {}): Promise<void> {
    const id = String(messageId).trim().toLowerCase();
    // The node would refuse the whole query that the id shares with other calls.
    if (!/^[0-9a-f]{32}$/.test(id)) {
      throw new ApiError(
        "invalid_request",
        `messageId ${JSON.stringify(id)} is not 32 hexadecimal digits`,
      );
    }
    if (sendId !== undefined && !/^[0-9a-f]{16}$/.test(sendId)) {
      throw new ApiError(
        "invalid_request",
        `sendId ${JSON.stringify(sendId)} is not 16 hexadecimal digits`,
      );
    }
    const error = await this.#sender.tracker.waitForMessage(id, sendId);
    if (error) throw error;
  }

  /** Ends a pending message. Returns whether it is certain that no handler got it. */
  async cancelMessage(messageId: string): Promise<boolean> {
    const id = String(messageId).toLowerCase();
    const ownSendId = this.#sender.tracker.getSendId(id);
    const sendId = ownSendId && (this.#listedSendIds.get(`${id}/${ownSendId}`) ?? ownSendId);
    const query = sendId ? `?send_id=${sendId}` : "";
    const path = `/v1/agents/${this.name}/messages/${encodeURIComponent(messageId)}${query}`;
    const { failure } = await this.#sender.transport.retryRequest<OutcomeJson>("DELETE", path);
    return failure?.may_have_been_processed === false;
  }

  async listPendingMessages(limit = 1000): Promise<PendingMessage[]> {
    const path = `/v1/outbox/messages?agent=${this.name}&limit=${limit}`;
    const page = await this.#sender.transport.retryRequest<{ items: PendingMessageJson[] }>(
      "GET",
      path,
    );
    const { tracker } = this.#sender;
    this.#listedSendIds = new Map(
      page.items.map(({ id, send_id }) => [`${id}/${tracker.getSendId(id) ?? ""}`, send_id]),
    );
    return page.items.map(decodePendingMessage);
  }

  /** Returns the recipient's reply. Throws `ReplyTimeoutError` after `ttlMs`, by default 60 s. */
  request(to: string, payload: unknown, options: SendOptions = {}): Promise<Message> {
    const { ttlMs = DEFAULT_REQUEST_TTL_MS } = options;
    const timeout = new AbortController();
    const timer = setTimeout(() => timeout.abort(new ReplyTimeoutError(ttlMs)), ttlMs);
    const fetchReply = (route: ReplyRoute) =>
      Promise.race([
        this.#fetchReply(to, payload, { ...options, ttlMs }, route, timeout.signal),
        rejectOnAbort(timeout.signal),
      ]);
    return this.#replies
      .runWithReplyRoute(options.idempotencyKey, fetchReply)
      .finally(() => clearTimeout(timer));
  }

  /** With the `idempotencyKey` of an earlier call, it resumes that call's task. */
  async openTask(to: string, payload: unknown, options: TaskOptions = {}): Promise<Task> {
    const info = await this.#sender.submitTask(to, payload, options, this.#taskQueue);
    const isNew = info.state === "submitted" && info.queue === this.#taskQueue;
    if (!options.idempotencyKey || isNew) return Task.fromOpening(this.#sender, info);
    return this.resumeTask(info.id, { requestSendId: info.request_send_id }).catch(
      throwAsSubmitted,
    );
  }

  /**
   * Takes over a task that another handle or an earlier process opened. The handle yields the updates
   * from `index` on. It also yields the open question or the result if that precedes them.
   */
  async resumeTask(taskId: string, { index, requestSendId }: ResumeOptions = {}): Promise<Task> {
    // The node would refuse the whole poll that the read shares with other tasks.
    if (!Number.isSafeInteger(index ?? 0) || (index ?? 0) < 0) {
      throw new ApiError("invalid_request", `index = ${index} is not an unsigned safe integer`);
    }
    const details = await this.#sender.takeOverTask(taskId.trim().toLowerCase(), requestSendId);
    return Task.fromDetails(this.#sender, details, index);
  }

  /** Returns the backlog of this agent's queues, the one with the oldest message first. */
  async listQueues(): Promise<QueueInfo[]> {
    return (await this.#readPages<QueueJson>("/v1/inbox/queues", Infinity)).map(decodeQueue);
  }

  /** Returns up to `limit` of this agent's dead letters, with their payloads. */
  async listDeadLetters(limit = 1000): Promise<DeadLetter[]> {
    const items = await this.#readPages<DeadLetterJson>("/v1/inbox/dead-letters", limit);
    return items.map((item) => decodeDeadLetter(item, this.#sender.savePayload));
  }

  async #readPages<Item>(path: string, limit: number): Promise<Item[]> {
    const query = new URLSearchParams({ agent: this.name, limit: `${MAX_BATCH_ITEMS}` });
    query.set("accept_files", "true");
    const items: Item[] = [];
    for (;;) {
      const page = await this.#sender.transport.retryRequest<{
        items: Item[];
        next: string | null;
      }>("GET", `${path}?${query.toString()}`);
      items.push(...page.items);
      if (!page.next || items.length >= limit) return items.slice(0, limit);
      query.set("after", page.next);
    }
  }

  /** Starts running handlers in the background. */
  serve(options: ServeOptions): Server {
    const server = new Server(() => this.#sender, this.#createConsumer(options), options);
    this.#servers.push(server);
    return server;
  }

  /** @internal */
  closeServers(): Promise<void>[] {
    return this.#servers.map((server) => server.close());
  }

  /** @internal */
  closeReplyQueue(): Promise<void> {
    return this.#replies.close();
  }

  async #fetchReply(
    to: string,
    payload: unknown,
    options: SendOptions,
    route: ReplyRoute,
    timeout: AbortSignal,
  ): Promise<Message> {
    const id = await this.#replies.expectRoute(async (callNumber) => {
      const id = await this.#sender.submitMessage(
        to,
        payload,
        options,
        this.#replies.name,
        timeout,
      );
      this.#replies.addReplyRoute(id, route, callNumber);
      return id;
    });
    this.waitForOutcome(id).catch((error: Error) => route.setError(error));
    return this.#getRecipient(to, id)
      .then((recipient) => route.waitForReply(recipient))
      .catch(throwAsSubmitted);
  }

  async #getRecipient(address: string, messageId: string): Promise<string> {
    if (address.includes("@")) return address.slice(0, address.indexOf("@")).trim();
    const path = `/v1/agents/${this.name}/messages/${messageId}`;
    return (await this.#sender.transport.retryRequest<{ recipient: string }>("GET", path))
      .recipient;
  }
}

function rejectOnAbort(signal: AbortSignal): Promise<never> {
  return new Promise((_, reject) => {
    signal.throwIfAborted();
    signal.addEventListener("abort", () => reject(signal.reason as Error));
  });
}
