# Timeouts, retries and hedging of archive requests

The rules for retries and for the liveness of a PUT described here were replaced by [one limiter for each service](archive-limiter.md).

## Problem

An archive GET takes 100 to 200 ms, and a cold recall has a target of 1 s. An archive also hangs
single requests for 5 to 15 s, and sometimes stops answering altogether, which must become an error
within seconds. One fixed timeout cannot do both: a short one fails a slow but working archive, and a
long one makes each hang cost that long. The retry loop of `object_store` uses the real clock and
exists only in its HTTP clients, so the simulation would not run it.

## Decision

`pack/retry.rs` never cancels a stalled GET. It starts another next to it and takes the first result.
The request fails only when no attempt has received anything for 5 s. Recalls get one earlier attempt,
a hedge, from a budget of 10%.

## Measurements

`cargo test -p tiermem-archive --test service measure_read -- --ignored --nocapture`: 32 readers, 1,920
reads of 4 KiB, the bundled service at its defaults (100 ms, p99 200 ms, 200 MB/s), development
profile, one process. The 32-core machine was shared, with a load average of 35 to 47.

| Case | p50 ms | p99 ms | GETs a read |
|---|---|---|---|
| No fault | 117 | 191 | 1.002 |
| 3% of requests hang for 10 s; stall retry after 1 s only | 118 | 1,124 | 1.029 |
| The same, with hedging | 119 | 372 | 1.036 |
| No fault; 8 concurrent uploads of 16 MiB, at 184 MB/s | 122 | 200 | 1.003 |

Hedging alone cuts the p99 under hangs by a factor of 3.0, for under 1% more GETs, because it mostly
replaces the stall retry. An earlier run agreed on the first and third rows (p99 195 and 384 ms), but
its uploads reached 153 MB/s and its reads next to them had p50 152 and p99 272 ms. The cause of that
difference was not isolated; a build was running at the time.

## Options that were rejected by reasoning, not measured

- **Hedging at the p95.** With this distribution the p95 is 165 ms, and a hedge needs at least 100 ms
  more, which is past the p99. It would add 5% of GETs and win 1 in 100 times. The delay is therefore
  at least twice the median.
- **A PUT timeout from the size alone.** A timeout that lets 16 MiB through a congested link takes
  tens of seconds to detect an outage. `object_store` shows no upload progress, so a pending PUT sends
  a HEAD each second, and any answer counts as progress.
- **An unconditional PUT.** It is idempotent, but a bug that reused a name would destroy the only
  copy. The PUT uses `If-None-Match: *`. On a conflict the client compares footers, which tells its own
  late attempt from another pack.
- **An exponential average for the placement p99.** One minute of 3 s latency would move it. The
  median over windows changes only when half of them do.
- **Charging the service's bandwidth by whole request.** A recall would queue 84 ms behind each 16 MiB
  upload. Transfers take turns in chunks of 0.5 ms instead.

## What failed

The liveness probe first ran inside each PUT attempt. An attempt's timeout then cancelled the probe
too, and in a test with 3 s of latency a reachable archive was reported unavailable after 9 s. The
probe now spans all attempts.

s3s refuses signed requests unless it knows the secret key, and decodes `aws-chunked` bodies only while
it verifies a signature. The service removes the signature and decodes those bodies itself.
