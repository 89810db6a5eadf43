/** JSON with 64-bit integers, which `JSON.parse` rounds and `JSON.stringify` refuses. */

import { randomUUID } from "node:crypto";
import { createTypeError, isPlainObject } from "./arguments.js";
import { InvalidArgumentError } from "./errors.js";

/** No safe integer has more than 16 digits, and no other one fewer. */
const LONG_NUMBER = /\d{16}/;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** The cluster compares other numbers as floats. */
function has64Bits(integer: bigint): boolean {
  return integer >= -(2n ** 63n) && integer < 2n ** 64n;
}

/**
 * Refuses the values that `JSON.stringify` omits or changes, such as an undefined user ID. A `number`
 * that is an unsafe integer gets an exponent, so that its rounded digits are not an exact integer.
 */
export function convertJson(
  name: string,
  value: unknown,
  formatUnsafeInteger = (integer: number) => integer.toExponential(),
): string {
  if (!isPlainObject(value)) throw createTypeError(name, "a plain object", value);
  let prefix: string | undefined;
  const json = JSON.stringify(value, (key, part) => {
    if (typeof part === "bigint" && has64Bits(part)) {
      prefix ??= randomUUID();
      return prefix + part;
    }
    if (Number.isInteger(part) && !Number.isSafeInteger(part)) {
      prefix ??= randomUUID();
      return prefix + formatUnsafeInteger(part);
    }
    if (typeof part === "bigint" || (typeof part === "number" && !Number.isFinite(part))) {
      throw new InvalidArgumentError(
        `field ${JSON.stringify(key)} of ${name} is ${part}, but must be a finite number or a 64-bit integer`,
      );
    }
    const isScalar = part === null || ["string", "number", "boolean"].includes(typeof part);
    if (isScalar || Array.isArray(part) || isPlainObject(part)) return part;
    throw createTypeError(`field ${JSON.stringify(key)} of ${name}`, "a JSON value", part);
  });
  return prefix ? json.replaceAll(new RegExp(`"${prefix}([\\d.e+-]+)"`, "g"), "$1") : json;
}

/** Returns each integer that is not a safe one as a `bigint`. */
export function parseAttributes(json: string): Record<string, unknown> {
  if (!LONG_NUMBER.test(json)) return JSON.parse(json || "{}");
  const prefix = randomUUID();
  const markedJson = json.replace(STRING_OR_NUMBER, (token) =>
    /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) && has64Bits(BigInt(token))
      ? `"${prefix}${token}"`
      : token,
  );
  return JSON.parse(markedJson, (_, value) =>
    typeof value === "string" && value.startsWith(prefix)
      ? BigInt(value.slice(prefix.length))
      : value,
  );
}
