import { randomUUID } from "node:crypto";
import { Client, type Commit, type Group, OutcomeUnknownError } from "../src/index.js";

const OPTIONS = { timeoutMs: 60_000 };

export function createClient(): Client {
  return new Client(undefined, OPTIONS);
}

export function createNamespace(): string {
  return `test-${randomUUID()}`;
}

export function createRange(length: number): number[] {
  return Array.from({ length }, (_, index) => index);
}

export async function collectValues<Value>(values: AsyncIterable<Value>): Promise<Value[]> {
  const collected: Value[] = [];
  for await (const value of values) collected.push(value);
  return collected;
}

/** Counts calls, and can end its next commit with an unknown outcome. */
export class InstrumentedClient extends Client {
  counts = { read: 0, commit: 0 };
  /** "applied" loses the reply. "delayed" leaves the commit to `sendDelayedCommit`. */
  nextFault: "applied" | "delayed" | undefined;
  sendDelayedCommit: (() => Promise<unknown>) | undefined;
  /** Runs before each commit. */
  beforeCommit: ((commit: Commit) => Promise<unknown>) | undefined;

  constructor() {
    super(undefined, OPTIONS);
  }

  override group(namespace: string, name: string): Group {
    const [group, original] = [super.group(namespace, name), super.group(namespace, name)];
    group.read = (...selections) => {
      this.counts.read++;
      return original.read(...selections);
    };
    group.commit = async (commit) => {
      this.counts.commit++;
      const fault = this.nextFault;
      this.nextFault = undefined;
      await this.beforeCommit?.(commit);
      if (!fault) return await original.commit(commit);
      if (fault === "applied") await original.commit(commit);
      else this.sendDelayedCommit = () => original.commit(commit);
      throw new OutcomeUnknownError("injected fault");
    };
    return group;
  }
}

/** Returns a session whose methods forward all arguments. */
export function createWrapper(
  session,
  { isQueued = true, otherMethods = [] as string[], acceptsRunContext = false } = {},
) {
  let queue = Promise.resolve();
  const wrapper = { acceptsRunContext: acceptsRunContext || otherMethods.length > 0 };
  const methods = ["getSessionId", "getItems", "addItems", "popItem", "clearSession"];
  for (const method of [...methods, ...otherMethods]) {
    wrapper[method] = (...parameters) => {
      if (!isQueued) return session[method](...parameters);
      const result = queue.then(() => session[method](...parameters));
      queue = result.catch(() => {});
      return result;
    };
  }
  return wrapper;
}
