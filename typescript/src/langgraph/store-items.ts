/**
 * The stored form of the items of `TiermemStore`.
 *
 * A LangGraph namespace is one group, named by its labels with a period after each. No label
 * contains a period, so a name prefix selects whole labels. An item is one object. Its data is the
 * JSON value, its metadata has its times, and its attributes repeat the value for filters.
 * An unsafe integer has the digits of `JSON.stringify` in attributes and filters, as in the value.
 */

import { type Item, validateNamespace } from "@langchain/langgraph-checkpoint";
import { checkFormat, hasFormat } from "../adapter.js";
import { checkString, createTypeError, isPlainObject, listOf } from "../arguments.js";
import { convertJson, parseAttributes } from "../json.js";
import type { StoredObject } from "../types.js";

export const ITEM_PREFIX = "i/";
export const MAX_ATTRIBUTE_BYTES = 256 << 10;

type Json = Record<string, unknown>;
/** `omitted` has the names of the fields that are too large for `value`, or `true` for all. */
export type Attributes = { value: Json; omitted?: string[] | true };

export function formatGroupName(labels: string[]): string {
  validateNamespace(listOf(checkString)("namespace", labels), {
    allowEmpty: true,
    allowReservedRoot: true,
  });
  return labels.map((label) => `${label}.`).join("");
}

/** Whether `name` can be a result of `formatGroupName` for an item. */
export function isGroupName(name: string): boolean {
  return name.endsWith(".");
}

/** The items of a session have the same prefix and format, but no times. */
export function isItem(object: StoredObject): boolean {
  return hasFormat(object) && object.metadata.created !== undefined;
}

export function checkItem(object: StoredObject): void {
  checkFormat(isItem(object) ? object : { ...object, metadata: {} });
}

export function parseLabels(groupName: string): string[] {
  return groupName.split(".").slice(0, -1);
}

export function formatItemName(key: string): string {
  return ITEM_PREFIX + checkString("key", key);
}

export function encodeValue(value: unknown): string {
  const json = JSON.stringify(value);
  if (!json?.startsWith("{")) throw createTypeError("the value of an item", "an object", value);
  return json;
}

export function decodeItem(groupName: string, object: StoredObject): Item {
  checkItem(object);
  return {
    namespace: parseLabels(groupName),
    key: object.name.slice(ITEM_PREFIX.length),
    value: JSON.parse(object.data.toString()),
    createdAt: new Date(Number(object.metadata.created)),
    updatedAt: new Date(Number(object.metadata.updated)),
  };
}

/** The cluster compares UTF-8, so each unpaired surrogate, which `json` escapes, becomes U+FFFD. */
function replaceSurrogates(json: string): string {
  return json.replace(/\\(?:\\|ud[89a-f]..)/g, (text) => (text === "\\\\" ? text : "\ufffd"));
}

/** Omits the largest fields of the value until the others fit into `MAX_ATTRIBUTE_BYTES`. */
export function createAttributes(json: string): Attributes {
  const value = parseAttributes(replaceSurrogates(json));
  let excessBytes = Buffer.byteLength(json) - MAX_ATTRIBUTE_BYTES;
  if (excessBytes <= 0) return { value };
  const fields = Object.keys(value).map((name) => ({
    name,
    size: Buffer.byteLength(convertJson("value", { "": value[name] }).slice('{"":'.length, -1)),
  }));
  const omitted: string[] = [];
  for (const { name, size } of fields.sort((left, right) => right.size - left.size)) {
    if (excessBytes <= 0) break;
    delete value[name];
    omitted.push(name);
    excessBytes -= size;
  }
  const areNamesTooLarge = Buffer.byteLength(JSON.stringify(omitted)) > MAX_ATTRIBUTE_BYTES;
  return areNamesTooLarge ? { value: {}, omitted: true } : { value, omitted };
}

/** Lists the top-level fields on which `filter` depends. */
function listFields(filter: unknown): string[] {
  if (Array.isArray(filter)) return filter.flatMap(listFields);
  if (!isPlainObject(filter)) return [];
  return Object.keys(filter).flatMap((key) =>
    key.startsWith("$") ? listFields(filter[key]) : [key],
  );
}

/** Returns the filters for the items that match, and for those that lack a necessary attribute. */
export function convertFilter(filter: Json) {
  const value = parseAttributes(replaceSurrogates(convertJson("filter", filter, String)));
  const fields = [...new Set(listFields(value))];
  const omissions = fields.map((field) => ({ omitted: { $contains: field } }));
  const undecidable = { $or: fields.length > 0 ? [{ omitted: true }, ...omissions] : [] };
  return { fields, matching: { value }, undecidable };
}

function selectChildren(value: unknown, step: string): unknown[] {
  if (typeof value !== "object" || value === null) return [];
  if (step === "*" || step === "[*]") return Object.values(value);
  if (step.startsWith("["))
    return Array.isArray(value) ? [value.at(Number(step.slice(1, -1)))] : [];
  if (step.startsWith("{"))
    return step
      .slice(1, -1)
      .split(",")
      .flatMap((path) => selectValues(value, path.trim()));
  return Object.hasOwn(value, step) ? [(value as Json)[step]] : [];
}

function selectValues(value: unknown, path: string): unknown[] {
  const steps: string[] =
    path.replace(/^\$(\.|$)/, "").match(/\[[^\]]*\]|\{[^}]*\}|[^.[{]+/g) ?? [];
  return steps.reduce(
    (values, step) => values.flatMap((parent) => selectChildren(parent, step)),
    [value],
  );
}

/**
 * Returns the texts at `path`, such as "$", "a.b", "a[*].b", "a[-1]" or "{a,b}". The function that
 * LangGraph exports for this supports fewer paths than its own stores do.
 */
export function extractTexts(value: unknown, path: string): string[] {
  return selectValues(value, path)
    .filter((part) => part !== undefined && part !== null)
    .map((part) => (typeof part === "object" ? JSON.stringify(part, null, 2) : String(part)));
}
