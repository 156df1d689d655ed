/** An agent's path to its node's outbox, which its calls, tasks and servers share. */

import { Batcher } from "./batcher.js";
import { Tracker } from "./tracker.js";
import type { Transport } from "./transport.js";
import {
  encodePayload,
  type SendOptions,
  type SubmitOptions,
  type TaskJson,
  type TaskOptions,
} from "./types.js";

/** Each submit method resolves once the node has stored the item durably. */
export class Sender {
  readonly tracker: Tracker;
  readonly #batcher: Batcher;

  constructor(
    readonly transport: Transport,
    readonly agent: string,
  ) {
    this.tracker = new Tracker(transport, agent);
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
    };
    const wrapRequest = (encoded: string) => `{"message":${encoded}}`;
    const submission = { request, wrapRequest, target: formatTarget(to, options) };
    const { id } = await this.#batcher.submitItem(submission, options, signal);
    if (options.idempotencyKey) this.tracker.forgetEnding(`message/${id}`);
    return id;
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
    };
    const wrapRequest = (encoded: string) => `{"task":${encoded}}`;
    const submission = { request, wrapRequest, target: formatTarget(to, options) };
    const task = (await this.#batcher.submitItem(submission, options)) as TaskJson;
    if (options.idempotencyKey) this.tracker.forgetEnding(`task/${task.id}`);
    return task;
  }

  async submitTaskUpdate(taskId: string, request: object, options: SubmitOptions): Promise<void> {
    const wrapRequest = (encoded: string) =>
      `{"task_update":{"task":"${taskId}","request":${encoded}}}`;
    await this.#batcher.submitItem({ request, wrapRequest, target: taskId }, options);
  }

  waitUntilEmpty(): Promise<void> {
    return this.#batcher.waitUntilEmpty();
  }
}

function formatTarget(to: string, { queue = "" }: SubmitOptions): string {
  return `${to}/${queue}`;
}
