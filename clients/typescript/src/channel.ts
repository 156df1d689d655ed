/** Channels, in which all members read the same posts in the same order. */

import { ApiError, throwAsSubmitted, ZoweaveError } from "./errors.js";
import { generateName } from "./names.js";
import { Backoff, POLL_WAIT_MS, type Transport } from "./transport.js";
import { decodePayload, encodePayload, type PayloadJson, type SendOptions } from "./types.js";

/** As for a send. */
const RETRY_TIMEOUT_MS = 300_000;

export interface ChannelOptions {
  members?: string[];
  /** Every agent that acts for one of these is a member. */
  delegators?: string[];
  /** Neither these agents nor their delegates are members. */
  excluded?: string[];
  /** Which posts a member may read. By default, those after it was added. */
  history?: "since_added" | "all";
  /** How long nodes keep a post. By default, seven days. */
  retentionMs?: number;
  /** Continues a channel that a restore has suspended, with exactly these members and settings. */
  resume?: boolean;
}

export interface MembershipChange {
  add?: string[];
  /** These agents and their delegates are excluded, even if a delegator would admit them. */
  remove?: string[];
  addDelegators?: string[];
  removeDelegators?: string[];
}

export type PostOptions = Pick<SendOptions, "headers" | "contentType" | "idempotencyKey" | "retry">;

export interface Post {
  /** Equal for all members. Indexes ascend, but are not consecutive. */
  index: number;
  id: string;
  author: string;
  /** Milliseconds since the epoch, on the author's clock. */
  createdAt: number;
  payload: unknown;
  contentType?: string;
  headers: Record<string, string>;
  /** Members with equal digests have read the same order, from their last gap up to here. */
  digest: string;
  /** Earlier posts may be missing: expired, not allowed, unverified or lost in a restore. */
  followsGap: boolean;
}

export interface PostPage {
  posts: Post[];
  /** The posts whose author is only a claim. */
  unverified: { reason: string; claim: Post }[];
  /** The `after` of the next read. */
  lastIndex: number;
}

export interface ChannelInfo {
  state: "joining" | "active" | "not_member" | "suspended" | "forked";
  lastIndex: number;
  /** Only the owner has it. */
  membership?: Required<Pick<ChannelOptions, "members" | "delegators" | "excluded" | "history">>;
}

type ChannelJson = Omit<ChannelInfo, "lastIndex"> & { address: string; last_index: number };

type PostJson = Pick<Post, "index" | "id" | "author" | "digest"> & {
  created_at: number;
  payload: PayloadJson;
  headers?: Record<string, string>;
  follows_gap?: boolean;
};

interface PageJson {
  posts: PostJson[];
  unverified?: { reason: string; claim: PostJson }[];
  last_index: number;
}

/** One agent's handle of a channel. Calls continue across restarts of both nodes. */
export class Channel {
  readonly #transport: Transport;
  readonly #path: string;

  private constructor(
    transport: Transport,
    agent: string,
    readonly address: string,
  ) {
    const parts = address.trim().split("/");
    if (parts.length !== 2 || parts.some((part) => /^\.*$/.test(part))) {
      const message = `address ${JSON.stringify(address)} is not of the form OWNER/NAME`;
      throw new ApiError("invalid_request", message);
    }
    this.#transport = transport;
    this.#path = `/v1/agents/${agent}/channels/${parts.map(encodeURIComponent).join("/")}`;
  }

  /** @internal */
  static async create(transport: Transport, agent: string, name: string, options: ChannelOptions) {
    const { retentionMs, ...fields } = options;
    const body = { ...fields, name, retention_ms: retentionMs };
    const path = `/v1/agents/${agent}/channels`;
    const info = await transport.retryRequest<ChannelJson>("POST", path, body);
    return new Channel(transport, agent, info.address);
  }

  /** @internal */
  static async join(transport: Transport, agent: string, address: string) {
    const path = new Channel(transport, agent, address).#path;
    return new Channel(
      transport,
      agent,
      (await transport.retryPoll<ChannelJson>("PUT", path)).address,
    );
  }

  /** Returns the post's index. The call is repeated for up to five minutes. */
  async post(payload: unknown, options: PostOptions = {}): Promise<number> {
    const body = {
      payload: encodePayload(payload, options.contentType),
      headers: options.headers,
      idempotency_key: options.idempotencyKey ?? generateName(),
      retry: options.retry ?? false,
    };
    const [path, deadline] = [`${this.#path}/posts`, performance.now() + RETRY_TIMEOUT_MS];
    for (const backoff = new Backoff(); ;) {
      try {
        return (await this.#transport.sendRequest<{ index: number }>("POST", path, body)).index;
      } catch (error) {
        if (
          !(error instanceof ZoweaveError && error.isTransient) ||
          performance.now() >= deadline
        ) {
          // The owner refuses a member only after it has looked for the post.
          const isRefusal = error instanceof ApiError && error.code === "not_member";
          if (body.retry && !isRefusal) throwAsSubmitted(error);
          throw error;
        }
        body.retry ||= error.mayHaveBeenApplied;
        await backoff.sleep(error);
      }
    }
  }

  /** Returns the next posts after that index. It waits up to `waitMs`, or 20 s, for one. */
  async readPage(
    after = 0,
    { waitMs = 0, signal }: { waitMs?: number; signal?: AbortSignal } = {},
  ): Promise<PostPage> {
    const path = `${this.#path}/posts?after=${Number(after)}&wait_ms=${Math.min(waitMs, POLL_WAIT_MS)}`;
    const page = await this.#transport.retryPoll<PageJson>("GET", path, signal);
    return {
      posts: page.posts.map(decodePost),
      unverified: (page.unverified ?? []).map(({ reason, claim }) => ({
        reason,
        claim: decodePost(claim),
      })),
      lastIndex: page.last_index,
    };
  }

  /** Yields each verified post after that index once, in order, and waits for further ones. */
  async *followPosts(after = 0, { signal }: { signal?: AbortSignal } = {}): AsyncGenerator<Post> {
    for (;;) {
      const page = await this.readPage(after, { waitMs: POLL_WAIT_MS, signal });
      yield* page.posts;
      after = page.lastIndex;
    }
  }

  /** Only the owner can. It returns once its hub has confirmed the change. */
  async changeMembers(change: MembershipChange): Promise<void> {
    const { addDelegators, removeDelegators, ...fields } = change;
    const body = { ...fields, add_delegators: addDelegators, remove_delegators: removeDelegators };
    await this.#transport.retryRequest("POST", `${this.#path}/members`, body);
  }

  async getInfo(): Promise<ChannelInfo> {
    const info = await this.#transport.retryRequest<ChannelJson>("GET", this.#path);
    return { state: info.state, lastIndex: info.last_index, membership: info.membership };
  }

  /** Deletes this agent's copy of the channel. The owner's call deletes the channel. */
  async leave(): Promise<void> {
    await this.#transport.sendRequest("DELETE", this.#path);
  }
}

function decodePost(fields: PostJson): Post {
  const { index, id, author, digest, payload, headers = {} } = fields;
  return {
    index,
    id,
    author,
    createdAt: fields.created_at,
    payload: decodePayload(payload),
    contentType: payload.content_type,
    headers,
    digest,
    followsGap: fields.follows_gap ?? false,
  };
}
