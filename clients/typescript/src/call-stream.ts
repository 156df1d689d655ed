/** Carries the small calls of the message path on one upgraded connection (docs/api.md). */

import type { Duplex } from "node:stream";

const STREAMED_PATHS = new Set([
  "/v1/inbox",
  "/v1/inbox/acknowledge",
  "/v1/transcripts",
  "/v1/transcripts/acknowledge",
  "/v1/events",
  "/v1/batch/submissions",
]);
const MAX_FRAME_BODY_BYTES = 64 << 10;
const MAX_OPEN_CALL_COUNT = 1024;
/** Below the node's idle timeout, so that a call does not meet a stream that is closing. */
const IDLE_STREAM_TIMEOUT_MS = 90_000;

interface OpenCall {
  parts: Buffer[];
  resolve: (status: number) => void;
  reject: (error: unknown) => void;
}

export function canStreamCall(path: string, body: string): boolean {
  return STREAMED_PATHS.has(path) && Buffer.byteLength(body) <= MAX_FRAME_BODY_BYTES;
}

export class CallStream {
  readonly #calls = new Map<number, OpenCall>();
  #callCount = 0;
  #usedAt = performance.now();
  #input: Buffer = Buffer.alloc(0);

  constructor(
    private readonly socket: Duplex,
    private readonly timeoutMs: number,
  ) {
    socket.on("data", (chunk: Buffer) => this.#readFrames(chunk));
    socket.on("error", (error) => this.#failCalls(error));
    socket.on("end", () => this.close());
    socket.on("close", () => this.#failCalls(new Error("the call stream was closed")));
  }

  get isOpen(): boolean {
    return performance.now() - this.#usedAt < IDLE_STREAM_TIMEOUT_MS && !this.socket.destroyed;
  }

  get hasCapacity(): boolean {
    return this.#calls.size < MAX_OPEN_CALL_COUNT;
  }

  /** A timeout closes the stream. */
  async fetchResponse(path: string, body: string, signal?: AbortSignal) {
    const [id, parts] = [++this.#callCount, [] as Buffer[]];
    const cancelCall = () => {
      this.#writeFrame(`${id} cancel `);
      this.#calls.get(id)?.reject(signal?.reason);
    };
    const timer = setTimeout(() => this.close(), this.timeoutMs);
    signal?.addEventListener("abort", cancelCall);
    this.#usedAt = performance.now();
    this.#writeFrame(`${id} ${path} ${body}`);
    try {
      const status = await new Promise<number>((resolve, reject) =>
        this.#calls.set(id, { parts, resolve, reject }),
      );
      return { status, content: Buffer.concat(parts).toString() };
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", cancelCall);
      this.#calls.delete(id);
    }
  }

  close(): void {
    this.socket.destroy();
  }

  /** The frames of one turn of the event loop share a write, and so wake the node only once. */
  #writeFrame(text: string): void {
    const frame = Buffer.from(`\0\0\0\0${text}`);
    frame.writeUInt32BE(frame.length - 4);
    if (!this.socket.writableCorked) {
      this.socket.cork();
      setImmediate(() => this.socket.uncork());
    }
    this.socket.write(frame);
  }

  #readFrames(chunk: Buffer): void {
    let input = this.#input.length > 0 ? Buffer.concat([this.#input, chunk]) : chunk;
    while (input.length >= 4 && input.length >= 4 + input.readUInt32BE()) {
      const frame = input.subarray(4, 4 + input.readUInt32BE());
      input = input.subarray(4 + frame.length);
      const headLength = frame.indexOf(" ", frame.indexOf(" ") + 1);
      const [id, label] = frame.toString("utf8", 0, headLength).split(" ");
      const call = this.#calls.get(Number(id));
      call?.parts.push(frame.subarray(headLength + 1));
      if (label !== "part") call?.resolve(Number(label));
    }
    this.#input = input;
  }

  #failCalls(error: Error): void {
    for (const call of this.#calls.values()) call.reject(error);
  }
}
