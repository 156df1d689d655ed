/** Moves files between the local disk and the node, which stores, transfers and resumes them. */

import { createHash } from "node:crypto";
import { type FileHandle, link, lstat, open, rename, rm, stat } from "node:fs/promises";
import { setImmediate as nextIteration } from "node:timers/promises";
import { basename, dirname, join } from "node:path";

import { ApiError, throwAsSubmitted, unwrapError, ZoweaveError } from "./errors.js";
import { encodeJson } from "./json.js";
import { generateName } from "./names.js";
import { Backoff, type Transport } from "./transport.js";
import {
  FileInfo,
  type Message,
  type PayloadSaver,
  type SaveOptions,
  type SendFileOptions,
} from "./types.js";

/** A multiple of the node's part size. */
const CHUNK_BYTES = 4 << 20;
/** A download syncs in the background, so that the last sync has little left to do. */
const SYNC_INTERVAL_BYTES = 16 * CHUNK_BYTES;
/** How long one call is repeated while the node is unreachable or busy. */
const RETRY_TIMEOUT_MS = 300_000;

interface FileStatusJson {
  stored_bytes: number;
  is_complete: boolean;
}

/** Uploads only if the node lacks the file, which a restore can cause again. */
export function submitFile(
  transport: Transport,
  agent: string,
  path: string,
  options: SendFileOptions,
  submitMessage: (file: FileInfo, options: SendFileOptions) => Promise<string>,
): Promise<string> {
  const { idempotencyKey = generateName() } = options;
  let { retry } = options;
  return runWithFile(path, options.name, async (source, file) => {
    for (;;) {
      try {
        return await submitMessage(file, { ...options, idempotencyKey, retry });
      } catch (error) {
        if (!hasErrorCode(unwrapError(error), "needs_upload")) throw error;
        retry = (error as ZoweaveError).mayHaveBeenApplied;
      }
      const upload = uploadContent(transport, agent, source, file);
      await (retry ? upload.catch(throwAsSubmitted) : upload);
    }
  });
}

export function uploadFile(
  transport: Transport,
  agent: string,
  path: string,
  name?: string,
): Promise<FileInfo> {
  return runWithFile(path, name, (source, file) =>
    uploadContent(transport, agent, source, file).then(() => file),
  );
}

export function createPayloadSaver(transport: Transport): PayloadSaver {
  return (message, path, options) => savePayload(transport, message, path, options);
}

async function savePayload(
  transport: Transport,
  { agent, payload }: Message,
  path: string,
  { overwrite = false }: SaveOptions = {},
): Promise<void> {
  const content = payload instanceof FileInfo ? payload : convertToBytes(payload);
  const sha256 =
    content instanceof FileInfo
      ? content.sha256
      : createHash("sha256").update(content).digest("hex");
  if (!overwrite && (await isSaved(path, sha256))) return;
  const temporaryPath = join(dirname(path), `.zoweave-${generateName()}.partial`);
  try {
    await runWithHandle(temporaryPath, "wx", async (output) => {
      await (content instanceof FileInfo
        ? downloadContent(transport, agent, content, output)
        : output.writeFile(content));
      await output.sync();
    });
    // Unlike a rename, a link fails if a concurrent call has created the path.
    await (overwrite ? rename : link)(temporaryPath, path).catch(async (error: unknown) => {
      if (overwrite || !(await isSaved(path, sha256))) throw error;
    });
    if (process.platform !== "win32") {
      await runWithHandle(dirname(path), "r", (directory) => directory.sync());
    }
  } finally {
    await rm(temporaryPath, { force: true });
  }
}

async function uploadContent(
  transport: Transport,
  agent: string,
  source: FileHandle,
  { name, sha256, sizeBytes }: FileInfo,
): Promise<void> {
  const path = `/v1/agents/${agent}/files/${sha256}/content?size_bytes=${sizeBytes}`;
  const buffer = Buffer.allocUnsafe(Math.min(2 * CHUNK_BYTES, sizeBytes));
  for (let offset = 0; ;) {
    const chunk = buffer.subarray(0, sizeBytes - offset);
    if ((await source.read(chunk, 0, chunk.length, offset)).bytesRead < chunk.length) {
      throw new Error(`${name} was truncated during its upload`);
    }
    try {
      const status = await retryCall(() =>
        transport.sendRequest<FileStatusJson>("PUT", `${path}&offset=${offset}`, chunk),
      );
      if (status.is_complete) return;
      offset = status.stored_bytes;
    } catch (error) {
      // The node has lost earlier chunks. Its answer to the first says where to continue.
      if (!hasErrorCode(error, "invalid_state")) throw error;
      offset = 0;
    }
  }
}

async function downloadContent(
  transport: Transport,
  agent: string,
  { sha256, sizeBytes }: FileInfo,
  output: FileHandle,
): Promise<void> {
  const path = `/v1/agents/${agent}/files/${sha256}/content?max_bytes=${CHUNK_BYTES}`;
  const hash = createHash("sha256");
  let [chunk, sync]: [Uint8Array, Promise<void>?] = [new Uint8Array()];
  for (let offset = 0; offset < sizeBytes; offset += CHUNK_BYTES) {
    const download = retryCall(() => transport.fetchBytes(`${path}&offset=${offset}`));
    // Hashing blocks this thread, so the request must leave first.
    const hashing = nextIteration(chunk).then((bytes) => hash.update(bytes));
    [chunk] = await Promise.all([download, output.writeFile(chunk), hashing]);
    if (offset > 0 && offset % SYNC_INTERVAL_BYTES === 0) {
      await sync;
      sync = output.datasync();
      // Its error is thrown where it is awaited.
      sync.catch(() => {});
    }
  }
  await Promise.all([output.writeFile(chunk), sync]);
  hash.update(chunk);
  if (hash.digest("hex") !== sha256) {
    throw new ZoweaveError(`the downloaded content does not have the sha256 ${sha256}`);
  }
}

async function retryCall<T>(call: () => Promise<T>): Promise<T> {
  const [backoff, deadline] = [new Backoff(), performance.now() + RETRY_TIMEOUT_MS];
  for (;;) {
    try {
      return await call();
    } catch (error) {
      if (!(error instanceof ZoweaveError && error.isTransient) || performance.now() >= deadline) {
        throw error;
      }
      await backoff.sleep(error);
    }
  }
}

async function runWithHandle<T>(
  path: string,
  flags: string,
  run: (handle: FileHandle) => Promise<T>,
): Promise<T> {
  const handle = await open(path, flags);
  try {
    return await run(handle);
  } finally {
    await handle.close();
  }
}

/** Opens and hashes a file. */
async function runWithFile<T>(
  path: string,
  name: string | undefined,
  run: (source: FileHandle, file: FileInfo) => Promise<T>,
): Promise<T> {
  // It is read twice, and a pipe would block.
  const status = await stat(path);
  if (!status.isFile()) throw new TypeError(`path ${JSON.stringify(path)} is not a regular file`);
  return runWithHandle(path, "r", async (source) => {
    const hash = createHash("sha256");
    const buffer = Buffer.allocUnsafe(Math.min(CHUNK_BYTES, status.size + 4096));
    let sizeBytes = 0;
    for (let length; (length = (await source.read(buffer, 0, buffer.length)).bytesRead);) {
      hash.update(buffer.subarray(0, length));
      sizeBytes += length;
    }
    return run(source, new FileInfo(name ?? basename(path), sizeBytes, hash.digest("hex")));
  });
}

/** An equal file is no error, so that a redelivered message's handler can run again. */
async function isSaved(path: string, sha256: string): Promise<boolean> {
  const status = await lstat(path).catch(() => undefined);
  if (!status) return false;
  const hasDigest = (_: FileHandle, file: FileInfo) => Promise.resolve(file.sha256 === sha256);
  if (status.isFile() && (await runWithFile(path, undefined, hasDigest))) return true;
  const message = `${path} exists with other content; set overwrite to replace it`;
  throw Object.assign(new Error(message), { code: "EEXIST" });
}

function convertToBytes(payload: unknown): Uint8Array {
  if (payload instanceof Uint8Array) return payload;
  return Buffer.from(typeof payload === "string" ? payload : encodeJson([payload]).slice(1, -1));
}

function hasErrorCode(error: unknown, code: string): boolean {
  return error instanceof ApiError && error.code === code;
}
