/** The thread of a `LeaseKeeper`. */

import { parentPort, workerData } from "node:worker_threads";

import type { LeaseCommand, LeaseWorkerData } from "./lease.js";
import { Transport } from "./transport.js";

/** A lease survives the loss of one renewal. */
const RENEWALS_PER_LEASE = 3;

const { url, token } = workerData as LeaseWorkerData;
const transport = new Transport(url, token);
const timers = new Map<string, NodeJS.Timeout>();

parentPort?.on("message", ({ consumer, leaseMs }: LeaseCommand) => {
  clearInterval(timers.get(consumer));
  if (leaseMs)
    timers.set(consumer, setInterval(renewLease, leaseMs / RENEWALS_PER_LEASE, consumer));
  else timers.delete(consumer);
});

function renewLease(consumer: string): void {
  const request = { consumer, messages: [] };
  // The consumer's own poll reports a lasting error.
  transport.sendRequest("POST", "/v1/inbox/acknowledge", request).catch(() => {});
}
