/** An agent's path to its node's outbox, which its calls, tasks and servers share. */

import { Batcher } from "./batcher.js";
import { Tracker } from "./tracker.js";
import type { Transport } from "./transport.js";
import {
  encodePayload,
  type OutcomeJson,
  type SendOptions,
  type TaskJson,
  type TaskOptions,
  type TaskState,
} from "./types.js";

/** Each submit method resolves once the node has stored the item durably. */
export class Sender {
  readonly tracker: Tracker;
  readonly #messages: Batcher<OutcomeJson>;
  readonly #taskRequests: Batcher<{ task: TaskJson }>;
  readonly #taskUpdates: Batcher<{ task: TaskJson }>;

  constructor(
    readonly transport: Transport,
    readonly agent: string,
  ) {
    this.tracker = new Tracker(transport, agent);
    this.#messages = new Batcher(transport, "/v1/batch/messages");
    this.#taskRequests = new Batcher(transport, "/v1/batch/tasks");
    this.#taskUpdates = new Batcher(transport, "/v1/batch/task-updates");
  }

  async submitMessage(
    to: string,
    payload: unknown,
    options: SendOptions,
    replyQueue?: string,
  ): Promise<string> {
    const request = {
      to,
      payload: encodePayload(payload, options.contentType),
      ttl_ms: options.ttlMs,
      queue: options.queue,
      reply_queue: replyQueue,
      reply_to: options.replyTo,
    };
    const { id } = await this.#messages.submitItem({ agent: this.agent }, request, options);
    if (options.idempotencyKey) this.tracker.forgetEnding(`message/${id}`);
    return id;
  }

  async submitTask(
    to: string,
    payload: unknown,
    options: TaskOptions,
    replyQueue: string,
  ): Promise<string> {
    const request = {
      to,
      payload: encodePayload(payload),
      timeout_ms: options.timeoutMs,
      queue: options.queue,
      reply_queue: replyQueue,
    };
    const { task } = await this.#taskRequests.submitItem({ agent: this.agent }, request, options);
    if (options.idempotencyKey) this.tracker.forgetEnding(`task/${task.id}`);
    return task.id;
  }

  async submitTaskUpdate(task: string, payload: unknown, state?: TaskState): Promise<void> {
    const request = { state, payload: encodePayload(payload) };
    await this.#taskUpdates.submitItem({ agent: this.agent, task }, request, {});
  }

  async waitUntilEmpty(): Promise<void> {
    const batchers = [this.#messages, this.#taskRequests, this.#taskUpdates];
    await Promise.all(batchers.map((batcher) => batcher.waitUntilEmpty()));
  }
}
