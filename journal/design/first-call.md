# The first read of a new client

## Problem

A month-old file of 167 KB took 53 ms through a new client on separate machines, against a target of 50 ms.
The client needed TCP, TLS and `GetRouting` to a seed, then the same three steps to the leader unless that
was a seed under its advertised address, and only then sent the read.

## Measurements

`tiermem-bench delay --round-trip 100ms` ran `wave --probes 120` on five nodes with TLS, in unoptimized
builds on a shared machine. 100 ms is therefore about one round trip. Each cell has the medians of the
two quiet periods of one run, with 48 to 63 reads each.

| First read | All five nodes as seeds | One seed, not under its advertised address |
|---|---|---|
| After the probes, with warm copies placed by a hash | 865, 839 ms | Not measured |
| After the probes, with the [warm copy on the leader](warm-copy-location.md) | **736, 736 ms** | 1,129, 1,089 ms |
| Sent to one seed with its probe, and forwarded | 829, 813 ms | **820, 772 ms** |

The expectation was five round trips for the forwarded read, and a gain in every case. It ignored TCP slow
start, which fits the difference: about two round trips on the client's new connection, and one more between
the seed and the leader. Forwarding was first used for all clients, and lost when every node was a seed.
A run with only 20 reads gave 950 ms, probably because most seeds had to connect to the leader first.

## Decision

A client with fewer than five seeds cannot have named all nodes, and sends its first read to a random seed
on the connection of its first probe. A client with more seeds probes them all, as before. In a larger
cluster that client still pays both handshakes, so few seeds are the quicker configuration there.

- The forwarded attempt can only succeed. After any failure the regular call runs, so errors for a wrong
  token or CA certificate are unchanged.
- The other seeds are probed after 20 ms without an answer. That sends no second read by itself, so a long
  round trip does not double the requests. The regular call starts beside the first attempt once it has a route while the
  seed is still silent, or after 200 ms without progress. A slow archive read may thus run twice.
- Writes still wait for an answered probe, which keeps their outcomes definite. Downloads wait too, because
  a large value should not pass through a second node.
- A successful first read starts the connections to the shard's replicas, for the next call.
- A client built a TLS configuration for every node of the map. It now builds one to validate the CA certificate,
  and one for each connection, since tonic cannot share one between endpoints. The gain was not measured.

## Distance from the floor

The floor is four round trips (TCP, TLS, the read and its quorum round) plus slow start, about six here.
Sending the read unforwarded to all seeds would reach it when the leader is among them, but counts against the
tenant's request rate on each. Recognizing a seed under its advertised address helps only when that seed leads, and is
wrong behind a load balancer. Neither was built, and nothing was measured on separate machines.

## One seed and one leader

The rules above made a new client open up to 16 connections: to all its seeds, to the five replicas of its shard, and to four more nodes, because no replica was reachable *yet*. In a large
cluster, those handshakes and their answers cost more than the round trip that they can save.

A client now tries one node at a time: a random seed, however many it has, and then the presumed or preferred leader. It probes the others, as before, once that node has failed or
has taken 50 ms. The first read always goes through the seed. In a cluster of five nodes that are all seeds, that costs the first read one round trip, as in the table above, and a first
commit three. A hung seed or leader costs a new client 50 ms.

On 20 nodes that were all seeds, each of 30 new clients had one or two connections after a read and a commit. The latency of a first read on separate machines was not measured. By its round trips,
it still misses five TCP exchanges: the seed often has to connect to the leader too. The change exposed [CLIENT-41](../bugs/client-41-only-connection-is-cut-off.md).
