# A trial from the docs alone

Every feature for adoption had tests, but only its author had followed its page. A model that had
written none of the code started from README.md in a fresh clone, ran the commands as written, and then
gave them wrong input. It read source only after a failure, and for the report on `explain` below. The
machine was shared, with a load average of 60 to 110, and most servers were dev-profile builds, so there
are no timings here. Ports differed from the documented ones.

## What was tried

| Part | As documented | Wrong input |
|---|---|---|
| Adapters | `pip install` with both extras, the README's example, the three examples, `ainvoke`, state history, a namespace TTL, deletion under a live saver | Empty, long, integer and UUID thread IDs; a string for the client or a namespace; swapped arguments; a wrong filter operator, vector size or TTL; no cluster |
| Access control | Tenants, tokens, both quotas and revocation on loopback. Five nodes and the archive in one network namespace, and the client in another. There, the replacement of `admin.token` with a rolling restart and of the CA with a full one; data and tokens survived, and no log held a token. | Missing, empty, swapped, foreign and revoked credentials; TLS on one side only; the HTTP port as an endpoint; a listener without credentials |
| Erasure | A group and a namespace, on NVMe and in the archive, in two tenants; `grep` found the payloads before, and neither payloads nor names after | An object, a missing `--recursive`, a mistyped name, a short `--max-wait` |
| Monitoring | The dashboard in Chromium, both health checks, and `/metrics` over TLS; each metric name is on the page | No token, a tenant's token, `http` on a TLS port |
| Export | A tenant and a namespace, into a second cluster and under a new name; an archived 30 MB object compared equal and stayed cold; a rerun after SIGKILL | A truncated or missing file, an incomplete export, an absent tenant or namespace |
| S3 | SeaweedFS 4.18 as the archive of `up` and of the demo; boto3 against the bundled service over TLS | A wrong secret key |
| Packaging | `cargo install` and `pip install` from a git URL, then the demo and the README's example; that example also with a wheel from `python -m build`. A plain gRPC client against each node, and over TLS. | An adapter without its extra, which gives a plain `ModuleNotFoundError` |
| Files | A configuration, a token and a certificate in 46 encodings and spellings; CRLF and a byte order mark work in all three | Unknown keys, missing units, a port in use |

Not tried: Amazon S3, a real Prometheus server, the dashboard's token and explain forms, the progress
bar, the chaos run against SeaweedFS, the fuzzer, and `cargo install` from a registry. `cargo package`
was stopped after eight minutes, without an error, while it verified its crates.

## What got in the way

| Obstacle | Change |
|---|---|
| After the documented deletion of `admin.token`, `tiermem up` did not start: it read that file to check health. | It then uses the token that the nodes derive from `ca.key`. |
| `tiermem erase alcie --recursive` printed `erased`, and the data of `alice` remained. A forgotten `--tenant` does the same. | A warning names the address and the tenant. An error would break the repetition of an interrupted command. |
| With a wrong S3 key the cluster was healthy, `move` printed nothing for the 20 s that it was given, and no log had a line. | A failed upload is logged, and the archive page has a check for new settings. |
| `store.put("bela", ...)` stored the item in the namespace `("b", "e", "l", "a")`. | `TypeError` |
| `tenant set acme` without a quota succeeded and did nothing. | An error |
| With `TIERMEM_ENDPOINTS` set, `init` for a new CA printed `error: generated credentials`. | The message says what failed, and the page clears the variable. |
| `/metrics` told `curl` to set `TIERMEM_TOKEN`. | The message also names the header. |
| pip 23.2 refuses `tiermem @ git+file://...`, which a draft of the installation page had. | The page has `git+URL` alone. |
| The snippets of the frameworks page used a `client` that none defined. The security page left a tenant's token in the shell before admin commands, and did not say how to use a new admin token. | The pages |

## `explain` said "upload now" for minutes

A busy group stayed at 0 B warm while `explain` announced its upload. The explanation was wrong, and the
placement right. A decision reads at most 512 payload rows. With more, it returns an upload job and leaves
the rest to the attempt, which is harmless because the loop evaluates a group only at its due time.
`explain` evaluates at any time, and took each job for an upload now.

600 records in one commit did not reproduce it, and 520 commits of one record did. The explanation now
takes the time from the oldest payload of that sample. The stored due time alone was the other option, but
it may be a mere recheck, or belong to a payload that has been overwritten. A test compares the predicted
with the actual upload for 2 to 3,000 payloads.

## Left as it is

- `status` stays healthy while the archive refuses every upload. Rolling restarts wait for `healthy`, and
  should not depend on the archive; a separate warning in the status would be better than the log line.
- A client with the wrong CA, or none, retries until its timeout. The error then names the cause, once
  for each endpoint.
- A byte order mark in the `manifest.json` of an export is reported as damage. Nobody edits that file.
