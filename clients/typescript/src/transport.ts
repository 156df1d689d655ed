/** JSON over pooled HTTP connections, with a timeout on every call. */

import { setTimeout as sleep } from "node:timers/promises";

import { type Dispatcher, Pool } from "undici";

import { CallStream, canStreamCall } from "./call-stream.js";
import { ApiError, ClosedError, NodeConnectionError, ZoweaveError } from "./errors.js";
import { decodeJson, encodeJson } from "./json.js";
import type { ErrorJson } from "./types.js";

export const POLL_WAIT_MS = 20_000;
export const MAX_BATCH_ITEMS = 10_000;
/** It exceeds `POLL_WAIT_MS` and each wait that the node sets itself. */
const RESPONSE_TIMEOUT_MS = 90_000;
/** Below the node's idle timeout, so that a request rarely meets a connection that is closing. */
const IDLE_CONNECTION_TIMEOUT_MS = 20_000;
/** Bounds the attempts to open a call stream behind a proxy that refuses each. */
const UPGRADE_INTERVAL_MS = 5000;
const MIN_RETRY_DELAY_MS = 10;
/** The node is local, so attempts are cheap and a restarted node is noticed quickly. */
const MAX_RETRY_DELAY_MS = 200;
/** Bounds the effect of a wrong `Retry-After` header or clock. */
const MAX_RETRY_AFTER_MS = 60_000;
/** Each open call about one message or task needs a connection, and so a file descriptor. */
const MAX_OPEN_LOOKUPS = 32;
/** The node's codes for the statuses that a proxy also uses. */
const NODE_ERROR_CODES: Record<number, string> = {
  413: "too_large",
  429: "backpressure",
  500: "internal",
  503: "unavailable",
  504: "timeout",
};

interface Response {
  status: number;
  retryAfter?: string;
  content: string;
}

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
  readonly #url: string;
  readonly #basePath: string;
  readonly #headers: string[];
  readonly #pool: Pool;
  #stream?: CallStream;
  #nextUpgradeAt: number;
  #openLookupCount = 0;
  readonly #waitingLookups: (() => void)[] = [];
  #isClosed = false;

  constructor(url: string, token: string, { usesStream = true } = {}) {
    this.#nextUpgradeAt = usesStream ? 0 : Infinity;
    this.#url = url.trim().replace(/\/$/, "");
    if (!/^https?:\/\//i.test(this.#url)) {
      throw new TypeError(`url ${JSON.stringify(url)} is not of the form http[s]://HOST[:PORT]`);
    }
    const { origin, pathname } = new URL(this.#url);
    this.#basePath = pathname.replace(/\/$/, "");
    this.#headers = ["authorization", `Bearer ${token.trim()}`, "content-type", "application/json"];
    this.#pool = new Pool(origin, {
      keepAliveTimeout: IDLE_CONNECTION_TIMEOUT_MS,
      headersTimeout: RESPONSE_TIMEOUT_MS,
      bodyTimeout: RESPONSE_TIMEOUT_MS,
    });
  }

  /** A `body` of type string is JSON text. */
  async sendRequest<T>(
    method: string,
    path: string,
    body?: object | string,
    signal?: AbortSignal,
  ): Promise<T> {
    if (this.#isClosed) throw new ClosedError();
    signal?.throwIfAborted();
    const text = typeof body === "object" ? encodeJson(body) : body;
    const {
      status,
      retryAfter = "",
      content,
    } = await this.#fetchResponse(method, path, text, signal);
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
  async retryRequest<T>(
    method: string,
    path: string,
    body?: object,
    signal?: AbortSignal,
  ): Promise<T> {
    const backoff = new Backoff();
    for (;;) {
      try {
        const sendRequest = () => this.sendRequest<T>(method, path, body, signal);
        return await (path.startsWith("/v1/agents/")
          ? this.#runLookup(sendRequest)
          : sendRequest());
      } catch (error) {
        signal?.throwIfAborted();
        if (!(error instanceof ZoweaveError && error.isTransient)) throw error;
        await backoff.sleep(error, signal);
      }
    }
  }

  close(): void {
    this.#isClosed = true;
    this.#stream?.close();
    this.#pool.destroy(() => {});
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
    if (refusal && refusal.code === NODE_ERROR_CODES[status]) return refusal;
    if (status === 413)
      return new ApiError("too_large", "the request exceeds a proxy's limit for the body size");
    const cause = new ZoweaveError(`the response with status ${status} is not from a Zoweave node`);
    if (status < 500 && status !== 408 && status !== 429) return refusal ?? cause;
    const error = new NodeConnectionError(this.#url, cause);
    error.mayHaveBeenApplied = status >= 500;
    return error;
  }

  /** Returns nothing if the call must use HTTP. Opens a closed stream in the background. */
  #prepareStream(): CallStream | undefined {
    if (this.#stream?.isOpen) return this.#stream.hasCapacity ? this.#stream : undefined;
    if (performance.now() >= this.#nextUpgradeAt) {
      this.#nextUpgradeAt = performance.now() + UPGRADE_INTERVAL_MS;
      // A failure needs no report, since the calls continue over HTTP.
      this.#upgradeConnection().catch(() => {});
    }
    return undefined;
  }

  async #upgradeConnection(): Promise<void> {
    const path = `${this.#basePath}/v1/stream`;
    const { socket } = await this.#pool.upgrade({
      path,
      headers: this.#headers,
      protocol: "zoweave",
    });
    this.#stream?.close();
    this.#stream = new CallStream(socket, RESPONSE_TIMEOUT_MS);
    if (this.#isClosed) this.#stream.close();
  }

  #fetchResponse(
    method: string,
    path: string,
    body?: string,
    signal?: AbortSignal,
  ): Promise<Response> {
    const stream = method === "POST" && body && canStreamCall(path, body) && this.#prepareStream();
    if (!stream) return this.#fetchOverHttp(method, path, body, signal);
    return stream.fetchResponse(path, body, signal).catch((error: Error) => {
      throw new NodeConnectionError(this.#url, error);
    });
  }

  #fetchOverHttp(method: string, path: string, body?: string, signal?: AbortSignal) {
    return new Promise<Response>((resolve, reject) => {
      const chunks: Buffer[] = [];
      let [status, retryAfter] = [0, ""];
      let controller: Dispatcher.DispatchController | undefined;
      const abortRequest = () => controller?.abort(signal?.reason as Error);
      signal?.addEventListener("abort", abortRequest);
      const handler: Dispatcher.DispatchHandler = {
        onRequestStart(startedController) {
          controller = startedController;
          if (signal?.aborted) abortRequest();
        },
        onResponseStart(_, statusCode, headers) {
          [status, retryAfter] = [statusCode, String(headers["retry-after"])];
        },
        onResponseData: (_, chunk) => chunks.push(chunk),
        onResponseEnd() {
          signal?.removeEventListener("abort", abortRequest);
          resolve({ status, retryAfter, content: Buffer.concat(chunks).toString() });
        },
        onResponseError: (_, error) => {
          signal?.removeEventListener("abort", abortRequest);
          reject(new NodeConnectionError(this.#url, error));
        },
      };
      const request = { method, path: this.#basePath + path, headers: this.#headers, body };
      this.#pool.dispatch(request, handler);
    });
  }
}

/** The header has either seconds or a date. Returns milliseconds, or 0 if it is absent or invalid. */
function parseRetryAfter(text: string): number {
  return /^\d+$/.test(text) ? Number(text) * 1000 : Math.max(Date.parse(text) - Date.now(), 0) || 0;
}
