/** Client of a Zoweave node: sealed, exactly-once messages and tasks between agents. */

export type { Agent } from "./agent.js";
export type {
  Channel,
  ChannelInfo,
  ChannelOptions,
  MembershipChange,
  Post,
  PostOptions,
  PostPage,
} from "./channel.js";
export { Client, type ClientOptions, type ClientServeOptions } from "./client.js";
export type { Delegation, SubAgent } from "./delegation.js";
export {
  ApiError,
  ClosedError,
  DeliveryError,
  NodeConnectionError,
  ReplyTimeoutError,
  RetryLaterError,
  TaskError,
  TaskRestartedError,
  UnconfirmedError,
  ZoweaveError,
} from "./errors.js";
export type { EventFilter, NodeEvent } from "./events.js";
export { ExactNumber } from "./json.js";
export type { ServeOptions, Server } from "./server.js";
export type { Task } from "./task.js";
export { FileInfo } from "./types.js";
export type {
  DeadLetter,
  Message,
  Notice,
  PendingMessage,
  QueueInfo,
  ResumeOptions,
  SaveOptions,
  SendFileOptions,
  SendOptions,
  TaskContext,
  TaskOptions,
  TaskState,
  Tip,
} from "./types.js";
