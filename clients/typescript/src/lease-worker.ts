/** The thread of a `LeaseKeeper`. */

import { setTimeout as sleep } from "node:timers/promises";
import { parentPort, workerData } from "node:worker_threads";

import type { LeaseCommand, LeaseWorkerData } from "./lease.js";
import { Transport } from "./transport.js";

/** A lease survives the loss of one renewal. */
const RENEWALS_PER_LEASE = 3;
/** An unanswered renewal is repeated at this rate, since its connection may be silently broken. */
const ATTEMPTS_PER_LEASE = 12;

const { url, token } = workerData as LeaseWorkerData;
const transport = new Transport(url, token, { usesStream: false });
const renewals = new Map<string, AbortController>();

parentPort?.on("message", ({ consumer, leaseMs }: LeaseCommand) => {
  renewals.get(consumer)?.abort();
  renewals.delete(consumer);
  if (!leaseMs) return;
  const stop = new AbortController();
  renewals.set(consumer, stop);
  // It ends only by the abort.
  renewLease(consumer, leaseMs, stop.signal).catch(() => {});
});
parentPort?.postMessage("ready");

async function renewLease(consumer: string, leaseMs: number, signal: AbortSignal): Promise<void> {
  const request = { consumer, messages: [] };
  const attemptIntervalMs = leaseMs / ATTEMPTS_PER_LEASE;
  for (;;) {
    await sleep(leaseMs / RENEWALS_PER_LEASE - attemptIntervalMs, undefined, { signal });
    let isRenewed = false;
    while (!isRenewed) {
      const timeout = AbortSignal.timeout(Math.ceil(leaseMs));
      // The consumer's own poll reports a lasting error.
      transport.sendRequest("POST", "/v1/inbox/acknowledge", request, timeout).then(
        () => (isRenewed = true),
        () => {},
      );
      await sleep(attemptIntervalMs, undefined, { signal });
    }
  }
}
