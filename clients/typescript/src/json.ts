/** JSON that changes no number. One that a double cannot hold is a `bigint` or an `ExactNumber`. */

import { generateName } from "./names.js";

/** `JSON` handles only doubles, so it gets a string with this prefix in place of another number. */
const MARKER = generateName();
const MARKED_NUMBER = new RegExp(`"${MARKER}([^"]*)"`, "g");
/** Any number with over 15 digits, or with an exponent near the limits of a double. */
const LONG_NUMBER = /[:,[]\s*-?(?:[\d.]{16}|[\d.]+e[+-]?\d{3})/i;
const ESCAPE_QUOTE_OR_NUMBER = /\\.|"|-?\d[\d.e+-]*/gi;
const INTEGER = /^-?\d+$/;
const MAX_PRECISION = 100;

/** A fraction that a `number` cannot hold. `Number(value.text)` rounds it. */
export class ExactNumber {
  constructor(readonly text: string) {
    if (!/^-?(0|[1-9]\d*)(\.\d+)?(e[+-]?\d+)?$/i.test(text)) {
      throw new TypeError(`text ${JSON.stringify(text)} is not a JSON number`);
    }
  }

  toString(): string {
    return this.text;
  }

  valueOf(): never {
    throw new TypeError("a number cannot hold this value; Number(value.text) rounds it");
  }
}

export function encodeJson(value: object): string {
  return JSON.stringify(value, markNumber).replace(MARKED_NUMBER, "$1");
}

export function decodeJson(text: string): unknown {
  if (!LONG_NUMBER.test(text)) return JSON.parse(text);
  let isInString = false;
  const markedText = text.replace(ESCAPE_QUOTE_OR_NUMBER, (token) => {
    if (token === '"') isInString = !isInString;
    return token === '"' || isInString || isDouble(token) ? token : `"${MARKER}${token}"`;
  });
  return JSON.parse(markedText, reviveNumber);
}

function markNumber(key: string, value: unknown): unknown {
  if (typeof value === "number" && !Number.isFinite(value)) {
    throw new TypeError(`${JSON.stringify(key)} is ${value}, which JSON cannot represent`);
  }
  const isMarked = typeof value === "bigint" || value instanceof ExactNumber;
  return isMarked ? MARKER + value.toString() : value;
}

function reviveNumber(_: string, value: unknown): unknown {
  if (typeof value !== "string" || !value.startsWith(MARKER)) return value;
  const text = value.slice(MARKER.length);
  return INTEGER.test(text) ? BigInt(text) : new ExactNumber(text);
}

/** Returns whether `text` is a safe integer, or a double that is printed with any precision. */
function isDouble(text: string): boolean {
  const value = Number(text);
  if (INTEGER.test(text)) return Number.isSafeInteger(value);
  const digits = extractSignificantDigits(text);
  const forms = [String(value), value.toPrecision(Math.min(digits.length || 1, MAX_PRECISION))];
  return forms.map(extractSignificantDigits).includes(digits);
}

function extractSignificantDigits(text: string): string {
  return /[1-9](\d*[1-9])?/.exec(text.replace(/e.*/i, "").replace(".", ""))?.[0] ?? "";
}
