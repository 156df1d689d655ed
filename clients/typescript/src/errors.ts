/** The ways in which a call can fail. */

import type { ErrorJson, TaskState } from "./types.js";

const MAX_RETRY_DELAY_MS = 7 * 24 * 3_600_000;
const CONNECT_ERROR_CODES: unknown[] = ["ECONNREFUSED", "ENOTFOUND", "UND_ERR_CONNECT_TIMEOUT"];

export class ZoweaveError extends Error {
  override name = this.constructor.name;
  /** The same call can succeed later with no other action. */
  isTransient = false;
  /** The call may have had its effect, so a repeated send needs `retry`. */
  mayHaveBeenApplied = true;
  /** The delay of the response's `Retry-After` header. */
  retryAfterMs = 0;
}

/** The node refused the request. */
export class ApiError extends ZoweaveError {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(`${message} (${code})`);
    this.isTransient = ["backpressure", "not_active", "unavailable", "timeout"].includes(code);
    this.mayHaveBeenApplied = ["unavailable", "timeout", "outcome_unknown", "internal"].includes(
      code,
    );
  }

  /** @internal */
  static fromJson({ error }: ErrorJson): ApiError {
    return new ApiError(error.code, error.message);
  }
}

/** The node sent no response, or a proxy answered that it cannot reach the node now. */
export class NodeConnectionError extends ZoweaveError {
  constructor(url: string, cause: Error) {
    super(`no response from the node at ${url}: ${cause.message}`, { cause });
    this.isTransient = true;
    this.mayHaveBeenApplied = !("code" in cause && CONNECT_ERROR_CODES.includes(cause.code));
  }
}

/** A send may have been queued, and its last attempt or the wait for its outcome failed. */
export class UnconfirmedError extends ZoweaveError {
  constructor(cause: Error) {
    super(`${cause.message}; an earlier attempt may have reached the node`, { cause });
  }
}

export class ClosedError extends ZoweaveError {
  constructor() {
    super("the client is closed");
  }
}

export class ReplyTimeoutError extends ZoweaveError {
  constructor(ttlMs: number) {
    super(`no reply within ttlMs = ${ttlMs}`);
  }
}

/** The message failed. If `mayHaveBeenProcessed` is false, sending it again is safe. */
export class DeliveryError extends ZoweaveError {
  constructor(
    readonly messageId: string,
    readonly reason: string,
    readonly mayHaveBeenProcessed: boolean,
  ) {
    super(
      `message ${messageId} failed: ${reason} (mayHaveBeenProcessed = ${mayHaveBeenProcessed})`,
    );
    this.mayHaveBeenApplied = mayHaveBeenProcessed;
  }
}

/** The task did not complete. A failed task has a `reason`. `payload` is the peer's, if any. */
export class TaskError extends ZoweaveError {
  readonly mayHaveBeenProcessed = true;

  constructor(
    readonly taskId: string,
    readonly state: TaskState,
    readonly reason?: string,
    readonly payload?: unknown,
  ) {
    super(`task ${taskId} ended as ${state}${reason ? `: ${reason}` : ""}`);
  }
}

/**
 * A handler throws it to get its message or task again after `delayMs`, at any worker. It counts
 * toward `maxAttempts`. The sender's later messages to that queue wait, except for a task.
 */
export class RetryLaterError extends Error {
  override name = "RetryLaterError";

  constructor(readonly delayMs: number) {
    super(`retry after ${delayMs} ms`);
    if (!(typeof delayMs === "number" && delayMs >= 0 && delayMs <= MAX_RETRY_DELAY_MS)) {
      throw new RangeError(`delayMs = ${delayMs} is not between 0 and ${MAX_RETRY_DELAY_MS}`);
    }
  }
}

/**
 * The worker has started a further attempt, which may repeat the output that was read so far.
 * Discard that output and read on, or set the task's `allowsRestarts`.
 */
export class TaskRestartedError extends ZoweaveError {
  constructor(readonly taskId: string) {
    super(`the worker has restarted task ${taskId}; discard its earlier output and read again`);
  }
}

/** Throws the error of a call after a submission, whose refusal does not undo that submission. */
export function throwAsSubmitted(error: unknown): never {
  const isRefusal =
    error instanceof ZoweaveError && !error.mayHaveBeenApplied && !(error instanceof DeliveryError);
  throw isRefusal ? new UnconfirmedError(error) : error;
}

export function unwrapError(error: unknown): unknown {
  return error instanceof UnconfirmedError ? error.cause : error;
}
