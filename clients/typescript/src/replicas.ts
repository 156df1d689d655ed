/**
 * Sends each call to the active replica of a node.
 *
 * The client probes the other replicas, and switches once one of them is active. So it needs no
 * timeout for the current replica, which cannot distinguish a paused machine from a long poll.
 */

import { EventEmitter, once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import { ClosedError, NodeConnectionError } from "./errors.js";
import { ConnectionPool, hasErrorCode, type Request, type Response } from "./http.js";
import { type Term, TermTracker } from "./terms.js";

const PROBE_INTERVAL_MS = 100;
const PROBE_TIMEOUT_MS = 1000;
/** How long a call waits until a replica is active. It exceeds a takeover's duration. */
const TAKEOVER_TIMEOUT_MS = 10_000;

export class ReplicaSet {
  readonly #terms = new TermTracker();
  readonly #pools: ConnectionPool[];
  readonly #changes = new EventEmitter().setMaxListeners(0);
  #current: ConnectionPool;
  #currentTerm?: Term;
  /** Whether the current replica is believed to be active. */
  #isActive = false;
  #isProbing = false;
  #isClosed = false;

  /** `urls` has commas between the URLs. */
  constructor(
    readonly urls: string,
    token: string,
    usesStream: boolean,
  ) {
    this.#pools = urls
      .split(",")
      .map((url) => new ConnectionPool(url, token, this.#terms, usesStream));
    this.#current = this.#pools[0]!;
  }

  /** Repeats the request only if it had no effect. */
  fetchResponse(request: Request): Promise<Response> {
    if (this.#isClosed) throw new ClosedError();
    if (this.#pools.length === 1) return this.#current.fetchResponse(request);
    if (!this.#isProbing) for (const pool of this.#pools) void this.#watchReplica(pool);
    this.#isProbing = true;
    return this.#fetchFromActiveReplica(request);
  }

  close(): void {
    this.#isClosed = true;
    this.#changes.emit("change");
    for (const pool of this.#pools) pool.abortCalls();
  }

  async #fetchFromActiveReplica(request: Request): Promise<Response> {
    let deadline = this.#isActive ? undefined : performance.now() + TAKEOVER_TIMEOUT_MS;
    for (;;) {
      if (deadline) await this.#waitForActiveReplica(deadline, request.signal);
      const pool = this.#current;
      try {
        const response = await pool.fetchResponse(request);
        if (!hasErrorCode(response, "not_active")) return response;
      } catch (error) {
        const hadNoEffect =
          error instanceof NodeConnectionError &&
          (!error.mayHaveBeenApplied || request.method === "GET");
        if (!hadNoEffect || request.signal?.aborted) throw error;
      }
      if (pool === this.#current) this.#isActive = false;
      deadline ??= performance.now() + TAKEOVER_TIMEOUT_MS;
    }
  }

  async #waitForActiveReplica(deadline: number, signal?: AbortSignal): Promise<void> {
    if (!this.#isActive && !this.#isClosed) {
      const timer = setTimeout(() => this.#changes.emit("change"), deadline - performance.now());
      await once(this.#changes, "change", { signal }).catch(() => {});
      clearTimeout(timer);
    }
    signal?.throwIfAborted();
    if (this.#isClosed) throw new ClosedError();
    if (performance.now() >= deadline) {
      const cause = new Error(`no replica was active within ${TAKEOVER_TIMEOUT_MS} ms`);
      throw Object.assign(new NodeConnectionError(this.urls, cause), { mayHaveBeenApplied: false });
    }
    if (!this.#isActive) await this.#waitForActiveReplica(deadline, signal);
  }

  async #watchReplica(pool: ConnectionPool): Promise<void> {
    while (!this.#isClosed) {
      const isInUse = pool === this.#current && this.#isActive;
      const response = !isInUse && (await probeReplica(pool));
      if (response && !this.#isClosed) await this.#selectReplica(pool, response.term);
      await sleep(PROBE_INTERVAL_MS, undefined, { ref: false });
    }
  }

  /** Keeps a current replica that is also active, as when two URLs lead to one process. */
  async #selectReplica(pool: ConnectionPool, term?: Term): Promise<void> {
    const previous = this.#current;
    const isInUse = this.#isActive && !this.#terms.isSuperseded(this.#currentTerm);
    if (isInUse && ((await probeReplica(previous)) || previous !== this.#current)) return;
    [this.#current, this.#currentTerm, this.#isActive] = [pool, term, true];
    this.#changes.emit("change");
    if (previous !== pool) previous.abortCalls();
  }
}

/** Returns the response if the replica is active, even if it is not ready. */
async function probeReplica(pool: ConnectionPool): Promise<Response | undefined> {
  try {
    const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
    const response = await pool.fetchResponse({ method: "GET", path: "/readyz", signal });
    return response.status === 200 || hasErrorCode(response, "unavailable") ? response : undefined;
  } catch {
    return undefined;
  }
}
