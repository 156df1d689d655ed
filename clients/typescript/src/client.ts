/** The connection to one node. */

import { Agent, type AgentJson } from "./agent.js";
import { Consumer } from "./consumer.js";
import {
  decodeDelegation,
  type Delegation,
  type DelegationJson,
  SubAgent,
  type SubAgentJson,
} from "./delegation.js";
import { ApiError } from "./errors.js";
import { type EventFilter, type NodeEvent, openEventStream } from "./events.js";
import { LeaseKeeper } from "./lease.js";
import { Sender } from "./sender.js";
import { type ServeOptions, Server } from "./server.js";
import { TranscriptReader } from "./transcripts.js";
import { Transport } from "./transport.js";

export interface ClientOptions {
  /** By default, the environment variable `ZOWEAVE_URL`. Replicas are a list, or have commas. */
  url?: string | readonly string[];
  /** By default, the environment variable `ZOWEAVE_TOKEN`. */
  token?: string;
}

export interface ClientServeOptions extends ServeOptions {
  /** By default, every agent that the token covers, including those created later. */
  agents?: readonly string[];
}

/** Close it, so that its last acknowledgements are sent and the process can exit. */
export class Client {
  readonly #transport: Transport;
  readonly #leases: LeaseKeeper;
  readonly #agents = new Map<string, Agent>();
  readonly #transcripts: TranscriptReader;
  readonly #senders = new Map<string, Sender>();
  readonly #servers: Server[] = [];

  constructor(options: ClientOptions = {}) {
    const [url, token] = [getSetting(options, "url"), getSetting(options, "token")];
    this.#transport = new Transport(url, token);
    this.#transcripts = new TranscriptReader(this.#transport);
    this.#leases = new LeaseKeeper({ url, token });
  }

  /** Returns the agent with this name, and creates it if the node has none. */
  async openAgent(name: string): Promise<Agent> {
    let info: AgentJson;
    try {
      info = await this.callApi("GET", formatAgentPath(name));
    } catch (error) {
      const code = error instanceof ApiError && error.code;
      // A node that is still discovering its agents makes the creation wait.
      if (code !== "not_found" && code !== "unavailable") throw error;
      info = await this.callApi("POST", "/v1/agents", { name });
    }
    const agent =
      this.#agents.get(info.name) ?? new Agent(this.#getSender(info.name), this.#leases, info);
    this.#agents.set(agent.name, agent);
    return agent;
  }

  /**
   * Creates agents that act for the agent named `parent`, and retire after `ttlMs`, by default an hour.
   * An agent's token needs `zoweave node token --max-sub-agents` for that.
   */
  async createSubAgents(
    parent: string,
    { count, ttlMs }: { count?: number; ttlMs?: number } = {},
  ): Promise<SubAgent[]> {
    const path = `${formatAgentPath(parent)}/sub-agents`;
    const request = { count, ttl_ms: ttlMs };
    const { items } = await this.callApi<{ items: SubAgentJson[] }>("POST", path, request);
    const removeAgent = (name: string) => {
      this.#agents.delete(name);
      this.#senders.delete(name);
    };
    return items.map((info) => {
      const subAgent = new SubAgent(this.#getSender(info.name), this.#leases, info, removeAgent);
      this.#agents.set(subAgent.name, subAgent);
      return subAgent;
    });
  }

  /**
   * Signs that `delegate` acts for `agent`, by default for 30 days. A delegate on another node needs
   * `setChain` with the result's chain.
   */
  issueDelegation(
    agent: string,
    delegate: string,
    { ttlMs }: { ttlMs?: number } = {},
  ): Promise<Delegation> {
    const path = `${formatAgentPath(agent)}/delegations`;
    const request = { delegate, ttl_ms: ttlMs };
    return this.callApi<DelegationJson>("POST", path, request).then(decodeDelegation);
  }

  /** Ends the delegations from `agent` to `delegate`. Throws `ApiError` unless its hubs confirm that. */
  async revokeDelegation(agent: string, delegate: string): Promise<void> {
    await this.callApi("POST", `${formatAgentPath(agent)}/revocations`, { delegate });
  }

  /** Has `agent` present a chain that another node has issued, or none. */
  setChain(agent: string, chain: string | null): Promise<Delegation> {
    const path = `${formatAgentPath(agent)}/chain`;
    return this.callApi<DelegationJson>("PUT", path, { chain }).then(decodeDelegation);
  }

  /** As `Agent.serve`, for any number of agents through one poll. The recipient is `message.agent`. */
  serve({
    agents,
    concurrency = 64,
    concurrencyPerAgent = 1,
    ...rest
  }: ClientServeOptions): Server {
    if (typeof agents === "string") throw new TypeError("agents must be an array of names");
    const options = { ...rest, concurrency, concurrencyPerAgent };
    const consumer = new Consumer(this.#transport, this.#leases, agents && [...agents], options);
    const server = new Server((agent) => this.#getSender(agent), consumer, options);
    this.#servers.push(server);
    return server;
  }

  /**
   * Returns the stored alerts and every event after this call. The stream reconnects by itself,
   * and reports lost events as one of type `gap`.
   */
  followEvents(filter: EventFilter = {}): Promise<AsyncGenerator<NodeEvent, never>> {
    return openEventStream(this.#transport, filter);
  }

  /** Makes any call of the node's API once, and returns its JSON response. */
  callApi<T = unknown>(method: string, path: string, body?: object): Promise<T> {
    return this.#transport.sendRequest(method, path, body);
  }

  /** Closes all servers, and waits until all sends and acknowledgements are durable. */
  async close(): Promise<void> {
    const agents = [...this.#agents.values()];
    for (const agent of agents) if (agent instanceof SubAgent) agent.cancelRelease();
    // Servers close first, since a handler may send as any agent.
    const results = await Promise.allSettled([
      ...agents.flatMap((agent) => agent.closeServers()),
      ...this.#servers.map((server) => server.close()),
    ]);
    await Promise.allSettled([...this.#senders.values()].map((sender) => sender.waitUntilEmpty()));
    const closings = [this.#transcripts.close(), ...agents.map((agent) => agent.closeReplyQueue())];
    results.push(...(await Promise.allSettled(closings)));
    this.#transport.close();
    await this.#leases.close();
    for (const result of results) if (result.status === "rejected") throw result.reason;
  }

  #getSender(agent: string): Sender {
    const sender =
      this.#senders.get(agent) ?? new Sender(this.#transport, this.#transcripts, agent);
    this.#senders.set(agent, sender);
    return sender;
  }
}

function formatAgentPath(name: string): string {
  return `/v1/agents/${encodeURIComponent(name)}`;
}

function getSetting(options: ClientOptions, name: keyof ClientOptions): string {
  const variable = `ZOWEAVE_${name.toUpperCase()}`;
  const value = options[name]?.toString() ?? process.env[variable];
  if (!value) throw new TypeError(`pass ${name}, or set the environment variable ${variable}`);
  return value;
}
