/** Renews consumers' leases from a worker thread, so that a handler may block the event loop. */

import { Worker } from "node:worker_threads";

export interface LeaseWorkerData {
  url: string;
  token: string;
}

/** Starts the consumer's renewals, or stops them if `leaseMs` is absent. */
export interface LeaseCommand {
  consumer: string;
  leaseMs?: number;
}

/** One client's renewals. Its thread starts with the first consumer. */
export class LeaseKeeper {
  #worker?: Worker;
  #isClosed = false;
  #startup?: Promise<unknown>;

  constructor(private readonly workerData: LeaseWorkerData) {}

  /** Returns the function that stops them. */
  startRenewals(consumer: string, leaseMs: number): () => void {
    const worker = (this.#worker ??= this.#startWorker());
    worker.postMessage({ consumer, leaseMs } satisfies LeaseCommand);
    return () => worker.postMessage({ consumer } satisfies LeaseCommand);
  }

  /** Waits until the thread runs or has failed. A claim made earlier could expire first. */
  async waitForThread(): Promise<void> {
    await this.#startup;
  }

  async close(): Promise<void> {
    this.#isClosed = true;
    await this.#worker?.terminate();
  }

  #startWorker(): Worker {
    const options = { workerData: this.workerData, execArgv: [] };
    const worker = new Worker(new URL("./lease-worker.js", import.meta.url), options);
    worker.on("error", ({ message }) => {
      const warning = `a blocked event loop now loses its leases, since their thread failed: ${message}`;
      process.emitWarning(warning, "ZoweaveWarning");
    });
    this.#startup = new Promise((resolve) => worker.once("message", resolve).once("exit", resolve));
    // A pending termination must keep the process alive.
    worker.once("message", () => this.#isClosed || worker.unref());
    return worker;
  }
}
