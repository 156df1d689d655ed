/**
 * Hands a task's messages to its handles.
 *
 * A message is acknowledged when a handle reads it, so that an unread one can go to another process.
 * Beyond a limit, the reply queue evicts unread messages, since their claims would stall its other
 * calls. A server keeps them, since the node gives their claims no slot.
 */

import type { Consumer, Settlement } from "./consumer.js";
import { ApiError } from "./errors.js";
import { encodeJson } from "./json.js";
import { MAX_BATCH_ITEMS } from "./transport.js";
import type { Message } from "./types.js";

/** The unread messages whose claims the reply queue holds, and the read ones that a route keeps. */
const MAX_HELD_COUNT = 4096;
const MAX_HELD_BYTES = 64 << 20;
/** The unread bytes of one route. It discards the messages beyond them. */
const MAX_BUFFERED_BYTES = 256 << 20;
/** What a message costs in addition to its payload. */
const MESSAGE_OVERHEAD_BYTES = 4096;
/** The most claims that a node gives one consumer, and so the most that it can offer again. */
const MAX_READ_ID_COUNT = 2 * MAX_BATCH_ITEMS;

interface Entry {
  message: Message;
  size: number;
}

/** The messages of a task that one handle has not read. */
export class Route {
  requestSendId?: string;
  entries: Entry[] = [];
  /** Thrown once the buffer is empty. */
  error?: Error;
  hasOverflowed = false;
  /** Its messages are evicted on arrival, until it has read them all. */
  isLagging = false;
  expiredCount = 0;
  /** The lost updates for which no read has failed yet. */
  unreportedCount = 0;
  #byteCount = 0;
  /** The cost of the kept claims, by their settlement beyond the limit. */
  readonly #keptBytes = { evict: 0, reject: 0 };
  #readIds = new Set<string>();
  #earlierReadIds?: Set<string>;
  readonly #readers = new Set<() => void>();

  constructor(
    readonly router: Router,
    readonly taskId: string,
    /** At a requester. A later deadline belongs to a later task with the same id. */
    readonly deadline: number,
  ) {}

  addEntry(entry: Entry): void {
    if (this.hasOverflowed || this.failIfSuperseded(entry.message.task?.deadline ?? 0)) return;
    if (this.#byteCount + entry.size > MAX_BUFFERED_BYTES) {
      this.hasOverflowed = true;
      const cause = `the unread messages exceed ${MAX_BUFFERED_BYTES} bytes`;
      return this.setError(new ApiError("too_large", cause));
    }
    this.entries.push(entry);
    this.#byteCount += entry.size;
    this.wakeReaders();
  }

  /** Returns whether `deadline` is that of a later task with this route's id. */
  failIfSuperseded(deadline: number): boolean {
    if (deadline <= this.deadline) return false;
    this.setError(new ApiError("task_ended", `a later task has the id ${this.taskId}`));
    return true;
  }

  takeMessage(): Message {
    const { message, size } = this.entries.shift()!;
    this.#byteCount -= size;
    this.isLagging &&= this.entries.length > 0;
    return message;
  }

  /** Keeps the claim of a taken message. Beyond a limit, it gets `settlement` instead. */
  keepClaim(message: Message, settlement: "evict" | "reject"): void {
    this.#keptBytes[settlement] += Math.max(computeSize(message), MAX_HELD_BYTES / MAX_HELD_COUNT);
    if (this.#keptBytes[settlement] > MAX_HELD_BYTES) {
      this.router.settleMessage(this.taskId, message, settlement);
    }
  }

  /** Returns whether this is the first read. A lost lease or a replay repeats a message. */
  recordRead({ id }: Message): boolean {
    if (this.#readIds.has(id) || this.#earlierReadIds?.has(id)) return false;
    if (this.#readIds.add(id).size >= MAX_READ_ID_COUNT) {
      [this.#earlierReadIds, this.#readIds] = [this.#readIds, new Set()];
    }
    return true;
  }

  setError(error: Error): void {
    this.error ??= error;
    this.wakeReaders();
  }

  /** Resolves at the next `wakeReaders`, or after `timeoutMs`. */
  waitForChange(timeoutMs = Infinity): Promise<void> {
    return new Promise((resolve) => {
      const wakeReader = () => {
        clearTimeout(timer);
        this.#readers.delete(wakeReader);
        resolve();
      };
      const timer = timeoutMs < Infinity ? setTimeout(wakeReader, timeoutMs) : undefined;
      this.#readers.add(wakeReader);
    });
  }

  wakeReaders(): void {
    for (const wakeReader of this.#readers) wakeReader();
  }
}

export class Router {
  readonly #routes = new Map<string, Set<WeakRef<Route>>>();
  readonly #droppedRoutes = new FinalizationRegistry<string>((id) => this.#pruneRoutes(id));
  /** The unsettled messages, by task and id. */
  readonly #held = new Map<string, Map<string, Entry>>();
  #heldCount = 0;
  #heldBytes = 0;

  constructor(readonly consumer: Consumer) {}

  /** The route starts with the task's held messages. It lasts while the caller keeps it. */
  addRoute(taskId: string, deadline?: number): Route {
    for (const earlier of this.listRoutes(taskId)) earlier.failIfSuperseded(deadline ?? 0);
    const route = new Route(this, taskId, deadline ?? Infinity);
    const routes = this.#routes.get(taskId) ?? new Set();
    this.#routes.set(taskId, routes.add(new WeakRef(route)));
    this.#droppedRoutes.register(route, taskId);
    for (const entry of this.#held.get(taskId)?.values() ?? []) route.addEntry(entry);
    return route;
  }

  /** Fails the task's present routes, which get no further message. */
  removeRoutes(taskId: string): void {
    for (const route of this.listRoutes(taskId)) {
      route.entries = [];
      route.setError(new ApiError("task_ended", `a later handler has task ${taskId}`));
    }
    this.#routes.delete(taskId);
  }

  listRoutes(taskId: string): Route[] {
    return [...(this.#routes.get(taskId) ?? [])].flatMap((route) => route.deref() ?? []);
  }

  /** Rejects input that exceeds its route's buffer, which fails the task. */
  routeInput(taskId: string, message: Message): void {
    this.#holdMessage(taskId, message);
    if (this.listRoutes(taskId).some((route) => route.hasOverflowed)) {
      this.settleMessage(taskId, message, "reject");
    }
  }

  routeMessage(taskId: string, message: Message): void {
    this.#holdMessage(taskId, message);
    if (this.listRoutes(taskId).some((route) => route.isLagging)) this.settleTask(taskId, "evict");
    while (this.#heldCount > MAX_HELD_COUNT || this.#heldBytes > MAX_HELD_BYTES) {
      const [oldestId = ""] = this.#held.keys();
      this.settleTask(oldestId, "evict");
      for (const route of this.listRoutes(oldestId)) route.isLagging = route.entries.length > 0;
    }
  }

  settleMessage(taskId: string, message: Message, settlement: Settlement): void {
    if (this.#removeHeldMessage(taskId, message.id)) {
      this.consumer.settleMessage(message, settlement);
    }
  }

  /** Settles the task's held messages that satisfy `isSelected`. */
  settleTask(
    taskId: string,
    settlement: Settlement,
    isSelected: (message: Message) => boolean = () => true,
  ): void {
    for (const { message } of this.#held.get(taskId)?.values() ?? []) {
      if (isSelected(message) && this.#removeHeldMessage(taskId, message.id)) {
        this.consumer.settleMessage(message, settlement);
      }
    }
  }

  failRoutes(error: Error): void {
    for (const taskId of this.#routes.keys()) {
      for (const route of this.listRoutes(taskId)) route.setError(error);
    }
  }

  /** Precedes the release of the held messages, after which no handle may read them. */
  discardMessages(): void {
    for (const [taskId, held] of this.#held) {
      for (const route of this.listRoutes(taskId)) {
        route.entries = route.entries.filter(({ message }) => !held.has(message.id));
      }
    }
    this.#held.clear();
  }

  #pruneRoutes(taskId: string): void {
    const routes = this.#routes.get(taskId) ?? new Set();
    for (const route of routes) if (!route.deref()) routes.delete(route);
    if (routes.size === 0) this.#routes.delete(taskId);
  }

  #holdMessage(taskId: string, message: Message): void {
    const size = computeSize(message);
    this.#removeHeldMessage(taskId, message.id);
    const held = this.#held.get(taskId) ?? new Map<string, Entry>();
    this.#held.set(taskId, held.set(message.id, { message, size }));
    this.#heldCount++;
    this.#heldBytes += size;
    for (const route of this.listRoutes(taskId)) route.addEntry({ message, size });
  }

  #removeHeldMessage(taskId: string, messageId: string): boolean {
    const held = this.#held.get(taskId);
    const entry = held?.get(messageId);
    if (!held || !entry) return false;
    held.delete(messageId);
    if (held.size === 0) this.#held.delete(taskId);
    this.#heldCount--;
    this.#heldBytes -= entry.size;
    return true;
  }
}

function computeSize({ payload }: Message): number {
  const hasLength = typeof payload === "string" || payload instanceof Uint8Array;
  return (hasLength ? payload : encodeJson([payload])).length + MESSAGE_OVERHEAD_BYTES;
}
