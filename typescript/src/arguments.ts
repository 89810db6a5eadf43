/**
 * Checks of single arguments, for callers without a type checker too. A wrong type is a
 * `TypeError`, and a wrong value an `InvalidArgumentError`. `name` identifies the argument in both.
 */

import { types } from "node:util";
import { InvalidArgumentError } from "./errors.js";

export type Check<Result> = (name: string, value: unknown) => Result;

/** Names only the type of `value`, which may be a secret or user data. */
export function createTypeError(name: string, expected: string, value: unknown): TypeError {
  const type = typeof value === "object" ? (value?.constructor?.name ?? "Object") : typeof value;
  return new TypeError(`${name} must be ${expected}, but is ${value === null ? "null" : type}`);
}

export function isPlainObject(value: unknown): value is Record<string, unknown> {
  if (typeof value !== "object" || value === null) return false;
  // `Object.prototype` differs between realms, such as those of a test runner.
  const prototype = Object.getPrototypeOf(value);
  return prototype === null || Object.getPrototypeOf(prototype) === null;
}

export function optional<Result>(check: Check<Result>): Check<Result | undefined>;
export function optional<Result>(check: Check<Result>, defaultValue: Result): Check<Result>;
export function optional<Result>(check: Check<Result>, defaultValue?: Result): Check<unknown> {
  return (name, value) => (value === undefined ? defaultValue : check(name, value));
}

export function listOf<Result>(check: Check<Result>): Check<Result[]> {
  return (name, value) => {
    if (!Array.isArray(value)) throw createTypeError(name, "an array", value);
    return Array.from(value, (element, index) => check(`${name}[${index}]`, element));
  };
}

/** Accepts a plain object or a `Map`, and returns its entries. */
export function entriesOf<Result>(check: Check<Result>): Check<[string, Result][]> {
  return (name, value) => {
    const entries = isPlainObject(value) ? Object.entries(value) : types.isMap(value) && [...value];
    if (!entries) throw createTypeError(name, "a plain object or a Map", value);
    return entries.map(([key, element]) => [
      checkString(`a key of ${name}`, key),
      check(`${name}[${JSON.stringify(key)}]`, element),
    ]);
  };
}

/** Refuses unknown fields, because a misspelled condition or bound would otherwise be ignored. */
export function objectOf<Checks extends Record<string, Check<unknown>>>(checks: Checks) {
  const entries = Object.entries(checks);
  return (name: string, value: unknown) => {
    if (!isPlainObject(value)) throw createTypeError(name, "a plain object", value);
    const unknownKey = Object.keys(value).find((key) => !Object.hasOwn(checks, key));
    if (unknownKey !== undefined) {
      const keys = Object.keys(checks).join(", ");
      throw new TypeError(
        `${name} has the field ${JSON.stringify(unknownKey)}, but allows only ${keys}`,
      );
    }
    const result: Record<string, unknown> = {};
    for (const [key, check] of entries) result[key] = check(`${name}.${key}`, value[key]);
    return result as { [Key in keyof Checks]: ReturnType<Checks[Key]> };
  };
}

/** Returns the index of the value in `choices`. */
export function indexIn(choices: readonly string[]): Check<number> {
  return (name, value) => {
    const index = choices.indexOf(checkString(name, value));
    if (index >= 0) return index;
    throw new InvalidArgumentError(
      `${name} is ${JSON.stringify(value)}, but must be one of ${choices.join(", ")}`,
    );
  };
}

/** UTF-8 has no unpaired surrogates. Replacing them would make different names equal. */
export function checkString(name: string, value: unknown): string {
  if (typeof value !== "string") throw createTypeError(name, "a string", value);
  if (!value.isWellFormed()) throw new InvalidArgumentError(`${name} has an unpaired surrogate`);
  return value;
}

export function checkName(name: string, value: unknown): string {
  if (value === "") throw new InvalidArgumentError(`${name} is empty`);
  return checkString(name, value);
}

export function checkBoolean(name: string, value: unknown): boolean {
  if (typeof value !== "boolean") throw createTypeError(name, "a boolean", value);
  return value;
}

export function checkInteger(name: string, value: unknown, minimum = 0): number {
  if (typeof value !== "number") throw createTypeError(name, "a number", value);
  if (Number.isSafeInteger(value) && value >= minimum) return value;
  throw new InvalidArgumentError(
    `${name} is ${value}, but must be an integer from ${minimum} to 2^53 - 1`,
  );
}

export function checkPositiveInteger(name: string, value: unknown): number {
  return checkInteger(name, value, 1);
}

/** Converts milliseconds to microseconds. */
export function convertDuration(name: string, value: unknown): number {
  if (typeof value !== "number") throw createTypeError(name, "a number of milliseconds", value);
  if (value >= 0) return Math.ceil(value * 1000);
  throw new InvalidArgumentError(`${name} is ${value}, but must be a non-negative number`);
}

export function convertPositiveDuration(name: string, value: unknown): number {
  if (value === 0) throw new InvalidArgumentError(`${name} is 0, but must be positive`);
  return convertDuration(name, value);
}

/** Converts a `Date` to microseconds since the Unix epoch. */
export function convertTime(name: string, value: unknown): number {
  if (!types.isDate(value)) throw createTypeError(name, "a Date", value);
  return convertDuration(name, Math.max(value.getTime(), 0));
}

export function convertData(name: string, value: unknown): Uint8Array {
  if (types.isUint8Array(value)) return value;
  if (typeof value === "string") return Buffer.from(checkString(name, value));
  throw createTypeError(name, "a Uint8Array or a string", value);
}

export function convertVector(name: string, value: unknown): Float32Array {
  const isList = Array.isArray(value) && value.every((element) => typeof element === "number");
  if (!(isList || types.isFloat32Array(value) || types.isFloat64Array(value))) {
    throw createTypeError(name, "an array of numbers", value);
  }
  if (value.length === 0) throw new InvalidArgumentError(`${name} is empty`);
  return types.isFloat32Array(value) ? value : new Float32Array(value);
}
