/** Unique names for consumers, reply queues and idempotency keys. */

import { randomUUID } from "node:crypto";

/** A resumed memory snapshot repeats `randomUUID`, so the name also includes both clocks. */
export function generateName(): string {
  return `${randomUUID()}-${Date.now().toString(36)}-${process.hrtime.bigint().toString(36)}`;
}
