# The compaction that a session cannot detect (ADAPTER-92)

The goal was a rule that closes ADAPTER-92 without patching the SDK and without a guess, while a plain `clear_session()` keeps working. No such rule exists.

## The argument

Take a class with a cache that is loaded before the compaction session exists, and with writes that a later `flush()` sends.

| Step | Program C compacts | Program R resets the conversation | `TiermemSession` receives |
|---|---|---|---|
| 1 | Loads the cache | The same | `get_items()`, which returns H |
| 2 | `run_compaction()` reads the cache, and queues a clear and the output S. | A user starts over with the message S, which queues a clear and S. | Nothing |
| 3 | Meanwhile another process appends X. | The same | Nothing in this process |
| 4 | Drops the compaction session | | Nothing |
| 5 | `flush()` | The same | `clear_session()`, `add_items([S])` |

The SDK looks up its hooks only on the class that it wraps, so no code of tiermem runs in step 2. In steps 1 and 5 no object of the SDK exists. The arguments, call stacks, context variables and stored data
are equal, and S need not be an item of the type `compaction`; the clear also precedes S. Each rule thus decides the same in both programs. R requires the clear to delete H and X, durably. In C that loses X, and
a crash before the append loses H too. A class that calls another process gives that process the calls of R directly.

f5579644 ran its own code in step 2, because it patched the SDK.

## Options

| Option | Result |
|---|---|
| Refuse each read whose own call stack has a compaction session without `_compaction_scope` | **Chosen.** That stack proves the configuration. A cache that loads on first use never fills, so nothing is queued. The cost: such a program fails in its first turn, also if it would never reach its threshold. |
| Also refuse appends, and reads within writes | Rejected. An append may flush items that the class has acknowledged, and a read may follow a stored write or pop. |
| Remember the compaction session at that read, and refuse later clears | Rejected. It refuses a user's clear too, and misses a class that only hides items. |
| A clear is conditional on the last read of its instance | Rejected. It refuses R, misses a session per call, and leaves the crash. |
| Defer each clear until the next append, or keep the cleared items | Rejected. A clear would not be durable, or would not erase. |
| Refuse clears while such a compaction session exists on the heap | Rejected by step 4. |
| A logging filter or `sys.monitoring` hook that raises in step 2 | Rejected. It patches the SDK by other means. |

What remains: the cache is filled before or outside a read through the compaction session, or in another task or thread, and the deletion is deferred or absent; or the session is in another process.

## Finding a running replacement

A class that only passes its calls to another task or thread, for example with `asyncio.wait_for`, still needs a search beyond the caller's stack. Without one, it would join ADAPTER-92.

The walk over all threads, loops and tasks ended at each awaitable that is no coroutine, so it missed a compaction inside an asynchronous generator. `gc.get_referrers` of the code of the SDK's method yields exactly its
coroutines. That took 14 ms for 120,000 objects and 41 ms for 2.1 million, so the reference count of the code decides first whether any exists. The heap is searched only during a replacement
that is not atomic, or while a traceback of one is retained. Each further reference only causes a search, never a miss.

| CPU time of the calling thread for a pop, mean of 20, in ms | No other task | 1,000 tasks | 10,000 tasks |
|---|---|---|---|
| f5579644 | 1.0 | 1.1 | 0.9 |
| The walk | 1.1 | 4.7 | 46.8 |
| Now, at a time of lower load | 0.4 | 0.3 | 0.4 |

A deletion in a queue's worker has the same stack as an unrelated one, so both are refused during a replacement (ADAPTER-86). Delaying it until the replacement has succeeded would serve the unrelated caller, but
would also permit a deferred clear that is refused today.
