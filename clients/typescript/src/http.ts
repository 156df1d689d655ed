/** The HTTP connections and the call stream to one URL. */

import { type Dispatcher, Pool } from "undici";

import { CallStream, canStreamCall } from "./call-stream.js";
import { NodeConnectionError } from "./errors.js";
import { parseTerm, type Term, type TermTracker } from "./terms.js";
import type { ErrorJson } from "./types.js";

/** It exceeds `POLL_WAIT_MS` and each wait that the node sets itself. */
const RESPONSE_TIMEOUT_MS = 90_000;
/** Below the node's idle timeout, so that a request rarely meets a connection that is closing. */
const IDLE_CONNECTION_TIMEOUT_MS = 20_000;
/** Bounds the attempts to open a call stream behind a proxy that refuses each. */
const UPGRADE_INTERVAL_MS = 5000;

export interface Request {
  method: string;
  path: string;
  body?: string | Uint8Array;
  /** A successful response then has `bytes` in place of `content`. */
  isDownload?: boolean;
  signal?: AbortSignal;
}

export interface Response {
  status: number;
  retryAfter?: string;
  term?: Term;
  content: string;
  bytes?: Uint8Array;
}

/** `code` is one of those with status 503. */
export function hasErrorCode({ status, content }: Response, code: string): boolean {
  try {
    return status === 503 && (JSON.parse(content) as ErrorJson).error.code === code;
  } catch {
    return false;
  }
}

export class ConnectionPool {
  readonly url: string;
  readonly #basePath: string;
  readonly #headers: string[];
  #pool?: Pool;
  #stream?: CallStream;
  #streamTerm?: Term;
  #nextUpgradeAt: number;

  constructor(
    url: string,
    token: string,
    private readonly terms: TermTracker,
    usesStream: boolean,
  ) {
    this.#nextUpgradeAt = usesStream ? 0 : Infinity;
    this.url = url.trim().replace(/\/$/, "");
    if (!/^https?:\/\//i.test(this.url)) {
      throw new TypeError(`url ${JSON.stringify(url)} is not of the form http[s]://HOST[:PORT]`);
    }
    this.#basePath = new URL(this.url).pathname.replace(/\/$/, "");
    this.#headers = ["authorization", `Bearer ${token.trim()}`, "content-type", "application/json"];
  }

  /** Never repeats the request. Discards a response whose term is superseded. */
  async fetchResponse(request: Request): Promise<Response> {
    const response = await this.#exchangeRequest(request);
    this.terms.recordTerm(response.term);
    if (hasErrorCode(response, "not_active")) {
      // A load balancer may route new connections to another replica.
      if (request.path !== "/readyz") this.abortCalls();
    } else if (this.terms.isSuperseded(response.term)) {
      throw new NodeConnectionError(this.url, new Error("its response has a superseded term"));
    }
    return response;
  }

  /** Closes all connections. The pool remains usable. */
  abortCalls(): void {
    this.#stream?.close();
    this.#pool?.destroy(() => {});
    this.#pool = undefined;
  }

  #preparePool(): Pool {
    return (this.#pool ??= new Pool(new URL(this.url).origin, {
      keepAliveTimeout: IDLE_CONNECTION_TIMEOUT_MS,
      headersTimeout: RESPONSE_TIMEOUT_MS,
      bodyTimeout: RESPONSE_TIMEOUT_MS,
    }));
  }

  /** Returns nothing if the call must use HTTP. Opens a closed stream in the background. */
  #prepareStream(): CallStream | undefined {
    if (this.terms.isSuperseded(this.#streamTerm)) this.#stream?.close();
    if (this.#stream?.isOpen) return this.#stream.hasCapacity ? this.#stream : undefined;
    if (performance.now() >= this.#nextUpgradeAt) {
      this.#nextUpgradeAt = performance.now() + UPGRADE_INTERVAL_MS;
      // A failure needs no report, since the calls continue over HTTP.
      this.#upgradeConnection().catch(() => {});
    }
    return undefined;
  }

  async #upgradeConnection(): Promise<void> {
    const pool = this.#preparePool();
    const { socket, headers } = await pool.upgrade({
      path: `${this.#basePath}/v1/stream`,
      headers: [...this.#headers, ...this.terms.header],
      protocol: "zoweave",
    });
    this.#stream?.close();
    this.#stream = new CallStream(socket, RESPONSE_TIMEOUT_MS);
    this.#streamTerm = parseTerm(headers["zoweave-term"]);
    this.terms.recordTerm(this.#streamTerm);
    if (pool.destroyed) this.#stream.close();
  }

  async #exchangeRequest(request: Request): Promise<Response> {
    const { method, path, body, signal } = request;
    const stream =
      method === "POST" &&
      typeof body === "string" &&
      canStreamCall(path, body) &&
      this.#prepareStream();
    if (!stream) return this.#fetchOverHttp(request);
    try {
      return { term: this.#streamTerm, ...(await stream.fetchResponse(path, body, signal)) };
    } catch (error) {
      throw new NodeConnectionError(this.url, error as Error);
    }
  }

  #fetchOverHttp({ method, path, body, isDownload, signal }: Request) {
    return new Promise<Response>((resolve, reject) => {
      const chunks: Buffer[] = [];
      const response: Response = { status: 0, content: "" };
      let controller: Dispatcher.DispatchController | undefined;
      const abortRequest = () => {
        controller?.abort(signal?.reason as Error);
        // A request whose connection is still opening has no controller yet.
        reject(new NodeConnectionError(this.url, new Error("the call was aborted")));
      };
      signal?.addEventListener("abort", abortRequest);
      const handler: Dispatcher.DispatchHandler = {
        onRequestStart(startedController) {
          controller = startedController;
          if (signal?.aborted) abortRequest();
        },
        onResponseStart(_, statusCode, headers) {
          response.status = statusCode;
          response.retryAfter = String(headers["retry-after"]);
          response.term = parseTerm(headers["zoweave-term"]);
        },
        onResponseData: (_, chunk) => chunks.push(chunk),
        onResponseEnd() {
          signal?.removeEventListener("abort", abortRequest);
          const bytes = Buffer.concat(chunks);
          if (isDownload && response.status === 200) response.bytes = bytes;
          else response.content = bytes.toString();
          resolve(response);
        },
        onResponseError: (_, error) => {
          signal?.removeEventListener("abort", abortRequest);
          reject(new NodeConnectionError(this.url, error));
        },
      };
      const headers = [...this.#headers, ...this.terms.header];
      this.#preparePool().dispatch({ method, path: this.#basePath + path, headers, body }, handler);
    });
  }
}
