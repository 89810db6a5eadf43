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

type Call = { session: object; name: string; runContext?: object };

const calls = new AsyncLocalStorage<Call>();

type Method = (...parameters: (object | undefined)[]) => unknown;

const wrappers = new WeakSet<Method>();

function wrapMethods(session: object, isSubclass: boolean): void {
  const prototype = Object.getPrototypeOf(session);
  for (const [name, index] of Object.entries(CONTEXT_INDEXES)) {
    const current = Reflect.get(session, name);
    if (typeof current !== "function" || wrappers.has(current)) continue;
    if (!isSubclass && !Object.hasOwn(session, name)) continue;
    const method: Method = Object.hasOwn(session, name)
      ? current
      : (...parameters) => prototype[name].apply(session, parameters);
    const value = new Proxy(method, {
      apply(_, receiver, parameters) {
        // A decorator may have called this wrapper without the context that it has received.
        const outer = getCall(session, name as MethodName);
        const runContext = parameters[index] ?? outer?.runContext;
        const call = outer?.runContext === runContext ? outer : undefined;
        return calls.run(call ?? { session, name, runContext }, () =>
          method.apply(receiver, parameters),
        );
      },
    });
    wrappers.add(value);
    Reflect.defineProperty(session, name, { value, writable: true, configurable: true });
  }
}

/**
 * Makes the methods of `session` record their context for `getRunContext`. The fields of a subclass
 * and decorators are defined later, so they are wrapped when the runner reads `acceptsRunContext` before a call.
 */
export function captureRunContexts(
  session: { acceptsRunContext: boolean },
  isSubclass: boolean,
): void {
  let { acceptsRunContext } = session;
  wrapMethods(session, isSubclass);
  Object.defineProperty(session, "acceptsRunContext", {
    get() {
      wrapMethods(session, isSubclass);
      return acceptsRunContext;
    },
    set(value) {
      acceptsRunContext = value;
    },
  });
}

/** Returns the enclosing call of `name`. A read that an append makes has none. */
export function getCall(session: object, name: MethodName): Call | undefined {
  const call = calls.getStore();
  return call?.session === session && call.name === name ? call : undefined;
}

export function getRunContext(session: object, name: MethodName): object | undefined {
  return getCall(session, name)?.runContext;
}
