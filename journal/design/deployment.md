# Containers, certificates and Kubernetes

## Problem

A node accepted a `dram.capacity` of 4 TB. Every node had the CA key, and a new CA needed a stop of the cluster. On Kubernetes, a Secret was refused for its mode,
a second `init` failed, the first pod blocked the others, and no certificate had the name of the Service.

## Certificates

| Question | Decision | Rejected |
|---|---|---|
| Who is a peer, if the CA also signs for other services? | A certificate with the server name of the cluster | Any certificate of the CA, as before; host names, which change with `--moved-from` |
| Where do the node token and the archive keys come from? | `cluster.key`, which may be the old `ca.key`, so a running cluster can change over node by node | `tls.key`, which differs between nodes and over time |
| When are files read again? | In a handshake, at most once a second | A thread, which a forked Python process lacks; inotify, which must follow the symbolic links of a Secret; SIGHUP, which cert-manager does not send |
| What about a half-written pair? | The old one stays until the new one passes the checks of a peer. | |
| Which files may have mode 0644? | Those on a read-only tmpfs | Any read-only mount, since systemd's `ProtectSystem` makes `/etc` one |

Dates were checked at a fixed time, for machines whose clock is at 1970. The time is now only clamped to the years 1978 to 3058, so an operator's certificate expires.

## Memory

The default is an eighth of the limit of the cgroup, which equals the old 256 MiB at 2 GiB. A quarter would let five nodes in one container exceed its limit.
The memory limits of admission control add up to 4 GiB, and shrink with what the limit leaves beside that tier and 1 GiB. They stop at a quarter, because one message may have 64 MiB.

## Chart

One StatefulSet for each zone could name the zone on any version of Kubernetes. But an update would restart one pod of each at once, which stops shards. The chart has one
StatefulSet, and reads the zone from the pod label. `init` is a plain Job: as a hook, it would wait for pods that wait for it.

The test gives each pod its own network namespace, user and mounts, and runs the rendered arguments unchanged.
