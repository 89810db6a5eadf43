/// <reference types="node" preserve="true" />

export { Client } from "./client.js";
export * from "./errors.js";
export type { Group } from "./group.js";
export type * from "./types.js";
export type { Appender } from "./watch.js";

/** An object whose name starts with this prefix tags its group; see `Client.listGroups`. */
export const TAG_PREFIX = ".tiermem-tag/";
