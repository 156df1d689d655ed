/** The terms of a replicated node, which order its active replicas (docs/api.md). */

export interface Term {
  registerId: string;
  number: bigint;
}

export function parseTerm(header: unknown): Term | undefined {
  const [, registerId, number] = /^([!-~]+):(\d+)$/.exec(String(header)) ?? [];
  return registerId && number ? { registerId, number: BigInt(number) } : undefined;
}

/** The highest term of each register that any response has had. */
export class TermTracker {
  /** The name and value of the request header, if there is one. */
  header: string[] = [];
  readonly #highestNumbers = new Map<string, bigint>();

  recordTerm(term?: Term): void {
    if (!term || this.isSuperseded(term)) return;
    this.#highestNumbers.set(term.registerId, term.number);
    this.header = ["zoweave-term", `${term.registerId}:${term.number}`];
  }

  isSuperseded(term?: Term): boolean {
    return !!term && term.number < (this.#highestNumbers.get(term.registerId) ?? 0n);
  }
}
