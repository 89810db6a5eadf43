/** Passes the context of a run through an override that does not pass it to `super`. */

import { AsyncLocalStorage } from "node:async_hooks";

/** By method, the index of the context among its arguments. */
const CONTEXT_INDEXES = {
  getItems: 1,
  addItems: 1,
  replaceHistoryWithCompaction: 1,
  applyHistoryTransaction: 1,
  getItemsWithCompactionOwnership: 0,
  addItemsWithCompactionOwnership: 2,
};
type MethodName = keyof typeof CONTEXT_INDEXES;

const calls = new AsyncLocalStorage<{ session: object; name: string; runContext?: object }>();

/** Wraps the methods of `session`, which record their context for `getRunContext`. */
export function captureRunContexts(session: object): void {
  const prototype = Object.getPrototypeOf(session);
  for (const [name, index] of Object.entries(CONTEXT_INDEXES)) {
    if (!prototype[name]) continue;
    const value = (...parameters: (object | undefined)[]) =>
      calls.run({ session, name, runContext: parameters[index] }, () =>
        prototype[name].apply(session, parameters),
      );
    Object.defineProperty(session, name, { value, writable: true, configurable: true });
  }
}

/** Returns the context of the enclosing call of `name`. A read that an append makes has none. */
export function getRunContext(session: object, name: MethodName): object | undefined {
  const call = calls.getStore();
  return call?.session === session && call.name === name ? call.runContext : undefined;
}
