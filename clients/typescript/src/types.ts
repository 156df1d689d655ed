/** Received messages, call options, and the JSON form of payloads. */

export type TaskState =
  | "submitted"
  | "working"
  | "input_required"
  | "auth_required"
  | "completed"
  | "failed"
  | "canceled"
  | "rejected";

export interface SubmitOptions {
  /** The recipient's queue. By default, its unnamed queue. */
  queue?: string;
  /** Sealed with the payload, such as `traceparent`. Names are lowercased. At most 8 KiB. */
  headers?: Record<string, string>;
  /** By default, a random key. Set it to repeat a call safely after this process restarts. */
  idempotencyKey?: string;
  /** Must be true if an earlier call with this `idempotencyKey` may have reached the node. */
  retry?: boolean;
}

export interface SendOptions extends SubmitOptions {
  /** The message's lifetime. By default, the node's `message_ttl`. */
  ttlMs?: number;
  contentType?: string;
  /** The id of the recipient's message that this one answers. */
  replyTo?: string;
  /** That message's `expiresAt`, which distinguishes it from a later one with the same id. */
  replyToExpiresAt?: number;
}

export interface SendFileOptions extends SendOptions {
  /** The name that the recipient sees. By default, the last component of the path. */
  name?: string;
}

export interface SaveOptions {
  /** Replaces a file with other content. */
  overwrite?: boolean;
}

/** A payload whose content the node has. The agent can send it on without an upload. */
export class FileInfo {
  constructor(
    /** The sender's choice. It is no path, but can be any file's name. */
    readonly name: string,
    readonly sizeBytes: number,
    readonly sha256: string,
  ) {}
}

/** Connects a message to its client. */
export type PayloadSaver = (message: Message, path: string, options?: SaveOptions) => Promise<void>;

export interface TaskOptions extends SubmitOptions {
  /** The time until the task's deadline. By default, the node's `message_ttl`. */
  timeoutMs?: number;
  /** The id of another task of this agent. Unless that one completes, its end cancels this one. */
  parent?: string;
}

export interface ResumeOptions {
  /** The index of the first update to yield. By default, that of the first unread one. */
  index?: number;
  /** Selects among the tasks that share an id. By default, the node's present one. */
  requestSendId?: string;
}

export interface Tip {
  sequenceNumber: number;
  digest: string;
}

export interface Notice {
  tip: Tip;
  homeHub: string;
  issuedAt: number;
  /** The notice with its signatures, as base64. */
  encoded: string;
}

export interface TaskContext {
  id: string;
  role: "requester" | "worker";
  /** The state that the message sets, if any. */
  state: TaskState | null;
  deadline: number;
  /** Present if `state` is `failed`. */
  reason: string | null;
}

export interface PendingMessage {
  id: string;
  sendId?: string;
  recipient: string;
  expiresAt: number;
  ageMs: number;
  waitingFor: string;
}

export interface QueueInfo {
  /** Absent for the unnamed queue. */
  queue?: string;
  waitingCount: number;
  claimedCount: number;
  byteCount: number;
  oldestAgeMs: number;
  consumerCount: number;
}

/** A received message and what the node verified. Times are milliseconds since the epoch. */
export interface Message {
  agent: string;
  /** For a task's request, the checkpoint with which a handler has last suspended it. */
  checkpoint?: unknown;
  sender: string;
  senderAddress: string;
  /** The verified agents for which the sender acts, from its direct delegator to the root. */
  delegators: string[];
  id: string;
  /** Distinguishes the messages that share `id` because an idempotency key was used again. */
  sendId: string;
  /**
   * A string for text, a `Uint8Array` for binary data, a `FileInfo`, or a JSON value. A JSON number
   * that a `number` cannot hold is a `bigint` or an `ExactNumber`.
   */
  payload: unknown;
  contentType?: string;
  headers: Record<string, string>;
  senderTip: Tip;
  notice: Notice;
  acceptedAt: number;
  expiresAt: number;
  replyQueue?: string;
  replyTo?: string;
  /** Replaces `replyTo` if the answered message has expired and its id now names a later one. */
  lateReplyTo?: string;
  task?: TaskContext;
  redelivered: boolean;
  /** For a task's message, the `sendId` of the task's request. */
  requestSendId?: string;
  /** For an update that a task's handle yields, its index in the task's transcript. */
  index?: number;
  /**
   * Counts from 1, and increases when a consumer with `redeliver` dies with the message. For an
   * update that a task's handle yields, it is the worker's attempt.
   */
  attempt: number;
  /** How often the message's task has returned to this server from another one. */
  restartCount: number;
  /** For a task's redelivered request: an earlier attempt was offered an answer. */
  hasEarlierAnswer: boolean;
  /**
   * Saves the payload's file, or any other payload's bytes, durably. `path` appears only once it is
   * complete. If it has other content, this fails with the code `EEXIST`.
   */
  saveTo(path: string, options?: SaveOptions): Promise<void>;
}

export interface PayloadJson {
  text?: string;
  json?: unknown;
  base64?: string;
  file?: { name: string; size_bytes: number; sha256: string };
  content_type?: string;
}

interface TipJson {
  sequence_number: number;
  digest: string;
}

/** A received message that no consumer acknowledged. */
export interface DeadLetter {
  message: Message;
  reason: string;
  failedAt: number;
  /** Its sender was restored and has revoked the key that signed it, so a thief could have too. */
  unverified: boolean;
  payloadDamaged: boolean;
}

export interface DeadLetterJson {
  message: MessageJson;
  reason: string;
  failed_at: number;
  unverified?: boolean;
  payload_damaged?: boolean;
}

export interface MessageJson {
  agent: string;
  checkpoint?: PayloadJson;
  sender: string;
  id: string;
  send_id: string;
  payload: PayloadJson;
  delegators?: string[];
  sender_hub: string;
  sender_tip: TipJson;
  notice: { tip: TipJson; home_hub: string; issued_at: number; encoded: string };
  accepted_at: number;
  expires_at: number;
  reply_queue?: string;
  reply_to?: string;
  late_reply_to?: string;
  task?: TaskContext;
  request_send_id?: string;
  index?: number;
  redelivered?: boolean;
  headers?: Record<string, string>;
  attempt?: number;
  restart_count?: number;
  has_earlier_answer?: boolean;
}

export interface OutcomeJson {
  id: string;
  send_id?: string;
  state: "pending" | "delivered" | "failed";
  failure?: { reason: string; may_have_been_processed: boolean };
}

export interface TaskJson {
  id: string;
  state: TaskState;
  reason?: string;
  queue?: string;
  request_send_id?: string;
  deadline: number;
  read_index?: number;
  question?: MessageJson;
  result?: MessageJson;
}

export interface TaskChangeJson {
  is_peer_behind?: boolean;
  task: TaskJson;
  message: OutcomeJson;
}

export interface PendingMessageJson {
  id: string;
  send_id?: string;
  recipient: string;
  expires_at: number;
  age_ms: number;
  waiting_for: string;
}

export interface QueueJson {
  queue?: string | null;
  waiting_count: number;
  claimed_count: number;
  byte_count: number;
  oldest_age_ms: number;
  consumer_count: number;
}

export interface ErrorJson {
  error: { code: string; message: string };
}

export function isTerminal(state: TaskState | null | undefined): boolean {
  return (
    state === "completed" || state === "failed" || state === "canceled" || state === "rejected"
  );
}

/** Returns the time from a message's arrival to its expiry, or to its task's deadline. */
export function computeLifetimeMs({ task, expiresAt, acceptedAt }: Message): number {
  return (task?.deadline ?? expiresAt) - acceptedAt;
}

export function encodePayload(payload: unknown, contentType?: string): PayloadJson {
  if (typeof payload === "string") return { text: payload, content_type: contentType };
  if (payload instanceof FileInfo) {
    const { name, sizeBytes, sha256 } = payload;
    return { file: { name, size_bytes: sizeBytes, sha256 }, content_type: contentType };
  }
  const view = payload instanceof ArrayBuffer ? new Uint8Array(payload) : payload;
  if (!ArrayBuffer.isView(view)) return { json: payload ?? null, content_type: contentType };
  const base64 = Buffer.from(view.buffer, view.byteOffset, view.byteLength).toString("base64");
  return { base64, content_type: contentType };
}

export function decodeDeadLetter(fields: DeadLetterJson, savePayload: PayloadSaver): DeadLetter {
  return {
    message: decodeMessage(fields.message, savePayload),
    reason: fields.reason,
    failedAt: fields.failed_at,
    unverified: fields.unverified ?? false,
    payloadDamaged: fields.payload_damaged ?? false,
  };
}

export function decodeMessage(fields: MessageJson, savePayload: PayloadSaver): Message {
  const message = decodeMessageFields(fields) as Message;
  const saveTo = (path: string, options?: SaveOptions) => savePayload(message, path, options);
  // It is not enumerable, so that `structuredClone` accepts the message.
  return Object.defineProperty(message, "saveTo", { value: saveTo });
}

function decodeMessageFields(fields: MessageJson): Omit<Message, "saveTo"> {
  const { payload, notice } = fields;
  return {
    agent: fields.agent,
    sender: fields.sender,
    senderAddress: `${fields.sender}@${fields.sender_hub}`,
    delegators: fields.delegators ?? [],
    id: fields.id,
    sendId: fields.send_id,
    payload: decodePayload(payload),
    checkpoint: fields.checkpoint && decodePayload(fields.checkpoint),
    contentType: payload.content_type,
    headers: fields.headers ?? {},
    senderTip: decodeTip(fields.sender_tip),
    notice: {
      tip: decodeTip(notice.tip),
      homeHub: notice.home_hub,
      issuedAt: notice.issued_at,
      encoded: notice.encoded,
    },
    acceptedAt: fields.accepted_at,
    expiresAt: fields.expires_at,
    replyQueue: fields.reply_queue,
    replyTo: fields.reply_to,
    lateReplyTo: fields.late_reply_to,
    task: fields.task,
    requestSendId: fields.request_send_id,
    index: fields.index,
    redelivered: fields.redelivered ?? false,
    attempt: fields.attempt ?? 1,
    restartCount: fields.restart_count ?? 0,
    hasEarlierAnswer: fields.has_earlier_answer ?? false,
  };
}

export function decodePendingMessage(fields: PendingMessageJson): PendingMessage {
  const { id, recipient, expires_at: expiresAt, age_ms: ageMs, waiting_for: waitingFor } = fields;
  return { id, sendId: fields.send_id, recipient, expiresAt, ageMs, waitingFor };
}

export function decodeQueue(fields: QueueJson): QueueInfo {
  return {
    queue: fields.queue ?? undefined,
    waitingCount: fields.waiting_count,
    claimedCount: fields.claimed_count,
    byteCount: fields.byte_count,
    oldestAgeMs: fields.oldest_age_ms,
    consumerCount: fields.consumer_count,
  };
}

export function decodePayload({ text, json, base64, file }: PayloadJson): unknown {
  if (file) return new FileInfo(file.name, file.size_bytes, file.sha256);
  return base64 === undefined ? (text ?? json) : Buffer.from(base64, "base64");
}

function decodeTip(tip: TipJson): Tip {
  return { sequenceNumber: tip.sequence_number, digest: tip.digest };
}
