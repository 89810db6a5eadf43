/** Follows a trace, appends a stream of records to it, and waits for a change of a group. */

import {
  checkInteger,
  checkString,
  convertData,
  convertDuration,
  createTypeError,
  objectOf,
  optional,
} from "./arguments.js";
import type * as native from "./native.js";
import { addon, awaitCall, checkOutcome } from "./native.js";
import { createOffsetError } from "./results.js";
import type * as types from "./types.js";

const DEFAULT_MAX_DELAY_US = 50_000;
const DEFAULT_WAIT_US = 30_000_000;

function checkSignal(name: string, value: unknown): AbortSignal {
  if (!(value instanceof AbortSignal)) throw createTypeError(name, "an AbortSignal", value);
  return value;
}

const checkFollowOptions = objectOf({
  cursor: optional(checkString),
  signal: optional(checkSignal),
});
const checkWaitOptions = objectOf({
  timeoutMs: optional(convertDuration, DEFAULT_WAIT_US),
  signal: optional(checkSignal),
});
const checkAppenderOptions = objectOf({
  maxDelayMs: optional(convertDuration, DEFAULT_MAX_DELAY_US),
});

export function follow(
  client: native.Client,
  address: native.Address,
  name: string,
  options: unknown,
): AsyncGenerator<types.TraceRecord, void> {
  const { cursor, signal } = checkFollowOptions("options", options);
  const follower = checkOutcome(client.follow(address, checkString("name", name), cursor));
  const closeFollower = () => follower.close();
  // It yields the error of a page, because a generator that has thrown cannot continue.
  const results = (async function* () {
    try {
      while (true) {
        signal?.throwIfAborted();
        signal?.addEventListener("abort", closeFollower);
        const page = await awaitCall(follower.receivePage()).catch((error: Error) => error);
        signal?.throwIfAborted();
        if (!page) return;
        if (page instanceof Error) {
          // A `for await` loop that ends with the error does not call `return`.
          signal?.removeEventListener("abort", closeFollower);
          yield page;
          continue;
        }
        let [offset, start] = [page.firstOffset, 0];
        for (const size of page.recordSizes) {
          if (!Number.isSafeInteger(offset + 1)) throw createOffsetError(name);
          const data = page.data.subarray(start, start + size);
          yield { data, offset, cursor: `${page.cursorPrefix}${offset + 1}` };
          signal?.throwIfAborted();
          [offset, start] = [offset + 1, start + size];
        }
      }
    } finally {
      signal?.removeEventListener("abort", closeFollower);
      closeFollower();
    }
  })();
  // A generator queues `return` behind a pending `next`, which may wait for ever.
  const endIteration = results.return.bind(results);
  results.return = (value) => {
    closeFollower();
    return endIteration(value);
  };
  const receiveResult = results.next.bind(results);
  results.next = async () => {
    const result = await receiveResult();
    if (result.value instanceof Error) throw result.value;
    return result;
  };
  return results as AsyncGenerator<types.TraceRecord, void>;
}

export async function waitForChange(
  client: native.Client,
  address: native.Address,
  afterVersion: unknown,
  options: unknown,
): Promise<number> {
  const { timeoutMs: timeoutUs, signal } = checkWaitOptions("options", options);
  const version = checkInteger("afterVersion", afterVersion);
  signal?.throwIfAborted();
  const cancellation = new addon.Cancellation();
  const cancelWait = () => cancellation.cancel();
  signal?.addEventListener("abort", cancelWait);
  try {
    const result = await awaitCall(client.waitForChange(address, version, timeoutUs, cancellation));
    if (result === null) throw signal?.reason;
    return result;
  } finally {
    signal?.removeEventListener("abort", cancelWait);
  }
}

/** One ordered stream of records into a trace. `Group.openAppender` creates it. */
export class Appender {
  readonly #native: native.Appender;

  constructor(client: native.Client, address: native.Address, name: string, options: unknown) {
    const { maxDelayMs: maxDelayUs } = checkAppenderOptions("options", options);
    this.#native = checkOutcome(
      client.openAppender(address, checkString("name", name), maxDelayUs),
    );
  }

  /** The number of records that are known to be in the trace. They are the first ones. */
  get acknowledgedCount(): number {
    return this.#native.getAcknowledgedCount();
  }

  /**
   * Queues `record`, and returns at once. It queues nothing if it throws: the error of an earlier
   * commit, or a `LimitExceededError` while 64 MiB are unacknowledged. Await `flush` then.
   */
  append(record: Uint8Array | string): void {
    checkOutcome(this.#native.append(convertData("record", record)));
  }

  /** Sends the queued records now, and resolves once they are acknowledged. */
  async flush(): Promise<void> {
    await awaitCall(this.#native.flush());
  }

  /** Flushes, and refuses further records. Without it, the last records may be lost. */
  async close(): Promise<void> {
    await awaitCall(this.#native.close());
  }

  /** Discards the records that have not been sent. Those in flight may still be appended. */
  abort(): void {
    this.#native.abort();
  }
}
