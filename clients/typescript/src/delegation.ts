/** Delegations, and the short-lived agents that act for their parent. */

import { Agent, type AgentJson } from "./agent.js";
import { ApiError } from "./errors.js";
import type { LeaseKeeper } from "./lease.js";
import type { Sender } from "./sender.js";

/** How long after its expiry a sub-agent's calls can still learn their outcomes. */
const RELEASE_DELAY_MS = 5000;

/** What a chain states. Only recipients check whether it is revoked. */
export interface Delegation {
  delegate: string;
  /** From the direct delegator to the root. Empty if the agent has no chain. */
  delegators: string[];
  expiresAt: number | null;
  /** The text for `setChain` on the delegate's node. It is no secret. */
  chain: string | null;
}

export type DelegationJson = Omit<Delegation, "expiresAt"> & { expires_at: number | null };
export type SubAgentJson = AgentJson & { token: string; expires_at: number };

export function decodeDelegation({ expires_at, ...fields }: DelegationJson): Delegation {
  return { ...fields, expiresAt: expires_at };
}

/** It retires at `expiresAt`, or after `close`. Its client then holds nothing of it. */
export class SubAgent extends Agent {
  /** Lets another process act as this sub-agent, and as no other agent. */
  readonly token: string;
  readonly expiresAt: number;
  readonly #sender: Sender;
  readonly #onRelease: (name: string) => void;
  readonly #timer: NodeJS.Timeout;
  #releasing?: Promise<void>;

  /** @internal */
  constructor(
    sender: Sender,
    leases: LeaseKeeper,
    info: SubAgentJson,
    onRelease: (name: string) => void,
  ) {
    super(sender, leases, info);
    ({ token: this.token, expires_at: this.expiresAt } = info);
    this.#sender = sender;
    this.#onRelease = onRelease;
    const delayMs = Math.max(this.expiresAt - Date.now(), 0) + RELEASE_DELAY_MS;
    this.#timer = setTimeout(() => void this.#release(), delayMs).unref();
  }

  /** Waits for the running handlers. The node retires it once its messages are finished. */
  async close(): Promise<void> {
    try {
      if (this.#releasing) return;
      await Promise.all(this.closeServers());
      await this.#sender.waitUntilEmpty();
      await this.#sender.transport.retryRequest("DELETE", `/v1/sub-agents/${this.name}`);
    } catch (error) {
      if (!(error instanceof ApiError && error.code === "not_found")) throw error;
    } finally {
      await this.#release();
    }
  }

  /** @internal */
  cancelRelease(): void {
    clearTimeout(this.#timer);
  }

  #release(): Promise<void> {
    this.cancelRelease();
    // The node has ended the claims of a retired agent, so an error reports nothing new.
    this.#releasing ??= Promise.allSettled([...this.closeServers(), this.closeReplyQueue()]).then(
      () => {
        this.#sender.tracker.close();
        this.#onRelease(this.name);
      },
    );
    return this.#releasing;
  }
}
