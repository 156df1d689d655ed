/** JSON over pooled HTTP connections, with a timeout on every call. */

import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { ApiError, ClosedError, NodeConnectionError, ZoweaveError } from "./errors.js";
import type { ErrorJson } from "./types.js";

export const POLL_WAIT_MS = 20_000;
export const MAX_BATCH_ITEMS = 10_000;
/** It exceeds `POLL_WAIT_MS` and each wait that the node sets itself. */
const RESPONSE_TIMEOUT_MS = 90_000;
/** Below the node's idle timeout, so that a request rarely meets a connection that is closing. */
const IDLE_CONNECTION_TIMEOUT_MS = 20_000;
const MIN_RETRY_DELAY_MS = 10;
/** The node is local, so attempts are cheap and a restarted node is noticed quickly. */
const MAX_RETRY_DELAY_MS = 200;

export class Backoff {
  #delayMs = 0;

  async sleep(): Promise<void> {
    this.#delayMs = Math.min(Math.max(2 * this.#delayMs, MIN_RETRY_DELAY_MS), MAX_RETRY_DELAY_MS);
    await sleep(this.#delayMs);
  }
}

export class Transport {
  readonly #url: string;
  readonly #headers: http.OutgoingHttpHeaders;
  readonly #pool = new http.Agent({ keepAlive: true, timeout: IDLE_CONNECTION_TIMEOUT_MS });
  #isClosed = false;

  constructor(url: string, token: string) {
    this.#url = url.trim().replace(/\/$/, "");
    if (!this.#url.startsWith("http://")) {
      throw new TypeError(`url ${JSON.stringify(url)} is not of the form http://HOST:PORT`);
    }
    this.#headers = { authorization: `Bearer ${token.trim()}`, "content-type": "application/json" };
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
    const text = typeof body === "object" ? JSON.stringify(body) : body;
    const { status, content } = await this.#fetchResponse(method, path, text, signal);
    let refusal: ApiError;
    try {
      if (status < 300) return JSON.parse(content) as T;
      const { error } = JSON.parse(content) as ErrorJson;
      refusal = new ApiError(error.code, error.message);
    } catch (cause) {
      throw new ZoweaveError(`the response with status ${status} is not from a Zoweave node`, {
        cause,
      });
    }
    throw refusal;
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
        return await this.sendRequest<T>(method, path, body, signal);
      } catch (error) {
        signal?.throwIfAborted();
        if (!(error instanceof ZoweaveError && error.isTransient)) throw error;
      }
      await backoff.sleep();
    }
  }

  close(): void {
    this.#isClosed = true;
    this.#pool.destroy();
  }

  #fetchResponse(method: string, path: string, body?: string, signal?: AbortSignal) {
    return new Promise<{ status: number; content: string }>((resolve, reject) => {
      const handleError = (error: Error) => reject(new NodeConnectionError(this.#url, error));
      const options = {
        method,
        signal,
        agent: this.#pool,
        headers: this.#headers,
        timeout: RESPONSE_TIMEOUT_MS,
      };
      const request = http.request(this.#url + path, options, (response) => {
        const chunks: Buffer[] = [];
        response.on("data", (chunk: Buffer) => chunks.push(chunk));
        response.on("error", handleError);
        response.on("end", () => {
          resolve({ status: response.statusCode ?? 0, content: Buffer.concat(chunks).toString() });
        });
      });
      request.on("timeout", () => request.destroy(new Error("timeout")));
      request.on("error", handleError).end(body);
    });
  }
}
