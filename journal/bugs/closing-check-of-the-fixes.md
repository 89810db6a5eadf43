# The closing check of the fixes since 95fe88a6

It ran on a release build of 527edafd, beside other work, at load averages of 60 to 130 on 32 cores. Later commits change only tests, documents and the OpenAI Agents adapters.

| Check | Result |
|---|---|
| The 151 original scripts of the known bugs | 147 passed. Those of QUORUM-91, SERVER-21 and SERVER-22 do not fit the fixes, and their replacements in `python/regressions` passed. That of ACCESS-21 timed out from token 5,000 on, and passed at a load of 35. |
| The history check, seeds 104001 (plain) and 104002 (power losses that drop unsynced blocks) | No violation. |
| The history check with wrong clocks, seed 104003 | 13 hits had a write time 3 s too early ([SEARCH-47](../attempts/search-47-provisional-time-in-hits.md)). No other violation. |
| `python/checks/interfaces/run.py`, scenarios `applications` and `outages` | No violation. The other scenarios did not run. |
| The rolling upgrade from a development build of 95fe88a6, seed 104004 | Passed. |
| The commands of the README in a fresh clone | The demo passed. `cargo xtask check` failed in `bundled_service_behind_a_url_is_not_durable_by_default` with "Address already in use", while a second test run shared the loopback interface. That cause is not proven. |
| `cargo xtask regressions`, on 1ef33200 | 757 passed, 2 failed, and that of JS-33 was skipped. |

The two failures were at a load of about 100, and both scripts passed once on 527edafd with less load. Neither cause is proven.

- **QUORUM-92:** a snapshot took 45 s, and the leader truncated its log meanwhile. By the code, it keeps a backlog only until that has doubled, and only for a member that responds within 5 s.
- **SERVER-25:** 1,059 of 7,681 reads of 2,400 clients timed out. All those clients share one event loop.
