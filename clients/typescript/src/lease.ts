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

  constructor(private readonly workerData: LeaseWorkerData) {}

  /** Returns the function that stops them. */
  startRenewals(consumer: string, leaseMs: number): () => void {
    const worker = (this.#worker ??= this.#startWorker());
    worker.postMessage({ consumer, leaseMs } satisfies LeaseCommand);
    return () => worker.postMessage({ consumer } satisfies LeaseCommand);
  }

  async close(): Promise<void> {
    await this.#worker?.terminate();
  }

  #startWorker(): Worker {
    const options = { workerData: this.workerData, execArgv: [] };
    const worker = new Worker(new URL("./lease-worker.js", import.meta.url), options);
    worker.on("error", ({ message }) => {
      const warning = `a blocked event loop now loses its leases, since their thread failed: ${message}`;
      process.emitWarning(warning, "ZoweaveWarning");
    });
    worker.unref();
    return worker;
  }
}
