/** JSON over pooled HTTP connections, with a timeout on every call. */

import { setTimeout as sleep } from "node:timers/promises";

import { ApiError, NodeConnectionError, ZoweaveError } from "./errors.js";
import type { Response } from "./http.js";
import { decodeJson, encodeJson } from "./json.js";
import { ReplicaSet } from "./replicas.js";
import type { ErrorJson } from "./types.js";

export const POLL_WAIT_MS = 20_000;
export const MAX_BATCH_ITEMS = 10_000;
const MIN_RETRY_DELAY_MS = 10;
/** The node is local, so attempts are cheap and a restarted node is noticed quickly. */
const MAX_RETRY_DELAY_MS = 200;
/** Bounds the effect of a wrong `Retry-After` header or clock. */
const MAX_RETRY_AFTER_MS = 60_000;
/** Each open call about one message or task needs a connection, and so a file descriptor. */
const MAX_OPEN_LOOKUPS = 32;
/** The node's codes for the statuses that a proxy also uses. */
const NODE_ERROR_CODES: Record<number, string[]> = {
  413: ["too_large"],
  429: ["backpressure"],
  500: ["internal"],
  503: ["not_active", "unavailable"],
  504: ["timeout"],
};

export class Backoff {
  #delayMs = 0;

  /** Emits a warning with the cause once, when the delay reaches its maximum. */
  async sleep(cause: ZoweaveError, signal?: AbortSignal): Promise<void> {
    if (this.#delayMs < MAX_RETRY_DELAY_MS && 2 * this.#delayMs >= MAX_RETRY_DELAY_MS) {
      process.emitWarning(`retrying a call to the node: ${cause.message}`, "ZoweaveWarning");
    }
    this.#delayMs = Math.min(Math.max(2 * this.#delayMs, MIN_RETRY_DELAY_MS), MAX_RETRY_DELAY_MS);
    const delayMs = Math.max(this.#delayMs, Math.min(cause.retryAfterMs, MAX_RETRY_AFTER_MS));
    await sleep(delayMs, undefined, { signal }).catch(() => signal?.throwIfAborted());
  }
}

export class Transport {
  readonly #replicas: ReplicaSet;
  #openLookupCount = 0;
  readonly #waitingLookups: (() => void)[] = [];

  constructor(url: string, token: string, { usesStream = true } = {}) {
    this.#replicas = new ReplicaSet(url, token, usesStream);
  }

  /** A `body` of type string is JSON text. */
  async sendRequest<T>(
    method: string,
    path: string,
    body?: object | string,
    signal?: AbortSignal,
  ): Promise<T> {
    signal?.throwIfAborted();
    const data =
      typeof body === "object" && !(body instanceof Uint8Array) ? encodeJson(body) : body;
    const response = await this.#replicas.fetchResponse({ method, path, body: data, signal });
    return this.#parseResponse(response);
  }

  async fetchBytes(path: string): Promise<Uint8Array> {
    const response = await this.#replicas.fetchResponse({ method: "GET", path, isDownload: true });
    return response.bytes ?? this.#parseResponse(response);
  }

  #parseResponse<T>({ status, retryAfter = "", content }: Response): T {
    let refusal;
    try {
      if (status < 300) return decodeJson(content) as T;
      const fields = JSON.parse(content) as ErrorJson;
      if (fields.error.code) refusal = ApiError.fromJson(fields);
    } catch {
      // The body is not the node's.
    }
    const error = this.#classifyError(status, refusal);
    error.retryAfterMs = parseRetryAfter(retryAfter);
    throw error;
  }

  /** Repeats an idempotent request until it succeeds, fails permanently or is aborted. */
  retryRequest<T>(method: string, path: string, body?: object, signal?: AbortSignal): Promise<T> {
    const sendRequest = () => this.sendRequest<T>(method, path, body, signal);
    const isLookup = path.startsWith("/v1/agents/");
    return this.#repeatCall(isLookup ? () => this.#runLookup(sendRequest) : sendRequest, signal);
  }

  /** As `retryRequest`, for a call whose long wait must not delay the other calls. */
  retryPoll<T>(method: string, path: string, signal?: AbortSignal): Promise<T> {
    return this.#repeatCall(() => this.sendRequest<T>(method, path, undefined, signal), signal);
  }

  async #repeatCall<T>(call: () => Promise<T>, signal?: AbortSignal): Promise<T> {
    const backoff = new Backoff();
    for (;;) {
      try {
        return await call();
      } catch (error) {
        signal?.throwIfAborted();
        if (!(error instanceof ZoweaveError && error.isTransient)) throw error;
        await backoff.sleep(error, signal);
      }
    }
  }

  close(): void {
    this.#replicas.close();
  }

  async #runLookup<T>(call: () => Promise<T>): Promise<T> {
    if (++this.#openLookupCount > MAX_OPEN_LOOKUPS) {
      await new Promise<void>((resolve) => this.#waitingLookups.push(resolve));
    }
    try {
      return await call();
    } finally {
      this.#openLookupCount--;
      this.#waitingLookups.shift()?.();
    }
  }

  /** A proxy's body can have the same form as the node's refusal. */
  #classifyError(status: number, refusal?: ApiError): ZoweaveError {
    if (refusal && NODE_ERROR_CODES[status]?.includes(refusal.code)) return refusal;
    if (status === 413)
      return new ApiError("too_large", "the request exceeds a proxy's limit for the body size");
    const cause = new ZoweaveError(`the response with status ${status} is not from a Zoweave node`);
    if (status < 500 && status !== 408 && status !== 429) return refusal ?? cause;
    const error = new NodeConnectionError(this.#replicas.urls, cause);
    error.mayHaveBeenApplied = status >= 500;
    return error;
  }
}

/** The header has either seconds or a date. Returns milliseconds, or 0 if it is absent or invalid. */
function parseRetryAfter(text: string): number {
  return /^\d+$/.test(text) ? Number(text) * 1000 : Math.max(Date.parse(text) - Date.now(), 0) || 0;
}
