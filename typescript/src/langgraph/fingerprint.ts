/**
 * Detects in-place changes of a value, at a fraction of the cost of its serialization.
 *
 * A fingerprint lists the objects, keys and primitives of a traversal. It shares its strings with
 * the value, so comparing an unchanged string takes constant time.
 */

import { BaseMessage } from "@langchain/core/messages";
import { isPlainObject } from "../arguments.js";

export type Fingerprint = unknown[];

/** It also ends the traversal of a cycle. */
const MAX_DEPTH = 32;
const END_OF_OBJECT = Symbol();

function appendTokens(value: unknown, tokens: Fingerprint, depth: number): boolean {
  tokens.push(value);
  if (typeof value !== "object" || value === null) return typeof value !== "function";
  if (depth > MAX_DEPTH) return false;
  if (Array.isArray(value)) {
    for (const element of value) if (!appendTokens(element, tokens, depth + 1)) return false;
  } else if (isPlainObject(value) || BaseMessage.isInstance(value)) {
    for (const key in value) {
      tokens.push(key);
      if (!appendTokens(value[key as keyof object], tokens, depth + 1)) return false;
    }
  } else {
    return false;
  }
  tokens.push(END_OF_OBJECT);
  return true;
}

/** Returns `undefined` if `value` may have state outside its properties, as a `Map` does. */
export function createFingerprint(value: unknown): Fingerprint | undefined {
  const tokens: Fingerprint = [];
  return appendTokens(value, tokens, 0) ? tokens : undefined;
}

/** Returns the index after the tokens of `value`, or -1 if they differ from those at `start`. */
function matchTokens(value: unknown, tokens: Fingerprint, start: number): number {
  if (tokens[start] !== value) return -1;
  let index = start + 1;
  if (typeof value !== "object" || value === null) return index;
  if (Array.isArray(value)) {
    for (const element of value) {
      index = matchTokens(element, tokens, index);
      if (index < 0) return -1;
    }
  } else {
    for (const key in value) {
      if (tokens[index] !== key) return -1;
      index = matchTokens(value[key as keyof object], tokens, index + 1);
      if (index < 0) return -1;
    }
  }
  return tokens[index] === END_OF_OBJECT ? index + 1 : -1;
}

export function matchesFingerprint(value: unknown, fingerprint: Fingerprint): boolean {
  return matchTokens(value, fingerprint, 0) === fingerprint.length;
}
