/** An agent's path to its node's outbox, which its calls, tasks and servers share. */

import { Batcher } from "./batcher.js";
import { createPayloadSaver } from "./files.js";
import { traceSend } from "./tracing.js";
import { Tracker } from "./tracker.js";
import type { TranscriptReader } from "./transcripts.js";
import type { Transport } from "./transport.js";
import {
  computeLifetimeMs,
  encodePayload,
  type Message,
  type OutcomeJson,
  type PayloadSaver,
  type SendOptions,
  type SubmitOptions,
  type TaskChangeJson,
  type TaskJson,
  type TaskOptions,
} from "./types.js";
import type { ChunkWriter } from "./writer.js";

/** Each submit method resolves once the node has stored the item durably. */
export class Sender {
  readonly tracker: Tracker;
  readonly savePayload: PayloadSaver;
  readonly activeWriters = new Set<ChunkWriter>();
  readonly #batcher: Batcher;

  constructor(
    readonly transport: Transport,
    readonly transcripts: TranscriptReader,
    readonly agent: string,
  ) {
    this.tracker = new Tracker(transport, agent);
    this.savePayload = createPayloadSaver(transport);
    this.#batcher = new Batcher(transport, agent);
  }

  async submitMessage(
    to: string,
    payload: unknown,
    options: SendOptions,
    replyQueue?: string,
    signal?: AbortSignal,
  ): Promise<string> {
    const request = {
      to,
      payload: encodePayload(payload, options.contentType),
      ttl_ms: options.ttlMs,
      queue: options.queue,
      reply_queue: replyQueue,
      reply_to: options.replyTo,
      reply_to_expires_at: options.replyToExpiresAt,
    };
    const submission = { request, wrapRequest: wrapMessage, target: formatTarget(to, options) };
    const outcome = (await traceSend(this.agent, to, options.headers, (headers) =>
      this.#batcher.submitItem(submission, { ...options, headers }, signal),
    )) as OutcomeJson;
    if (options.idempotencyKey) this.tracker.recordKeyedSend(outcome);
    else this.tracker.recordUnkeyedSend(outcome.id);
    return outcome.id;
  }

  /** Repeats the submission for as long as the sender of `message` may wait. */
  async submitReply(message: Message, payload: unknown): Promise<void> {
    const { senderAddress: to, replyQueue: queue } = message;
    const request = {
      to,
      payload: encodePayload(payload),
      queue,
      reply_to: message.id,
      reply_to_expires_at: message.expiresAt,
    };
    const [target, retryTimeoutMs] = [formatTarget(to, { queue }), computeLifetimeMs(message)];
    await this.#batcher.submitItem(
      { request, wrapRequest: wrapMessage, target, retryTimeoutMs },
      {},
    );
  }

  async submitTask(
    to: string,
    payload: unknown,
    options: TaskOptions,
    replyQueue: string,
  ): Promise<TaskJson> {
    const request = {
      to,
      payload: encodePayload(payload),
      timeout_ms: options.timeoutMs,
      queue: options.queue,
      reply_queue: replyQueue,
      use_transcript: true,
      parent: options.parent,
    };
    const wrapRequest = (encoded: string) => `{"task":${encoded}}`;
    const submission = { request, wrapRequest, target: formatTarget(to, options) };
    const { task } = (await traceSend(this.agent, to, options.headers, (headers) =>
      this.#batcher.submitItem(submission, { ...options, headers }),
    )) as TaskChangeJson;
    return task;
  }

  async submitTaskUpdate(
    taskId: string,
    request: object,
    options: SubmitOptions,
    retryTimeoutMs: number,
  ): Promise<TaskChangeJson> {
    const wrapRequest = (encoded: string) =>
      `{"task_update":{"task":"${taskId}","request":${encoded}}}`;
    const submission = { request, wrapRequest, target: taskId, retryTimeoutMs };
    return (await this.#batcher.submitItem(submission, options)) as TaskChangeJson;
  }

  takeOverTask(taskId: string, requestSendId?: string): Promise<TaskJson> {
    const path = `/v1/agents/${this.agent}/tasks/${encodeURIComponent(taskId)}/owner?accept_files=true`;
    return this.transport.retryRequest("POST", path, { request_send_id: requestSendId });
  }

  async waitUntilEmpty(): Promise<void> {
    await Promise.allSettled(
      [...this.activeWriters].map((writer) => writer.runNow(async () => {})),
    );
    await this.#batcher.waitUntilEmpty();
  }
}

function formatTarget(to: string, { queue = "" }: SubmitOptions): string {
  return `${to}/${queue}`;
}

function wrapMessage(encoded: string): string {
  return `{"message":${encoded}}`;
}
