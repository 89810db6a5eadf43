# Splitting the node into crates

## Problem

`tiermem-node` had 23,357 lines. Every module took `&Node`, which had 30 fields, and ten files added
methods to it, so the modules imported each other in a circle. Every peer call was a variant of one
enum, with a second enum of replies and one dispatcher; a wrong reply type was an error at run time.
Any two changes met in `node.rs`, `peer.rs` or `peer_service.rs`, and each rebuilt the whole crate.

## Options

| Option | Result |
|---|---|
| Keep `Node`, and put it in the lowest crate | It would name the state of every subsystem, so nothing is gained. |
| One context for each layer, each with `Deref` to the one below | No call site changes, but a reader cannot see which layer a function uses, and `Node` stays the object that everything reaches through. |
| One context for each layer, with explicit handles (chosen) | About 1,000 call sites change from `node.x` to `node.member.x`. A script made those changes from the compiler's errors. |

The contexts are `Member`, `ReplicaHost`, `PayloadStore`, `Migrator` and `Node`. The design had no
`tiermem-member`. It is needed because a call to a member needs the map, and the map is no part of a
transport. Erasure went to `tiermem-holder` instead of the node, because pack erasure uses its hashes.

Only four things pointed upward, all from the Raft event loop: the start and the end of a leadership,
the request for a segment check, and the dropped payloads. They became `ReplicaObserver`. The log floors
of erasure moved down into the host.

## Typed calls

A closed enum would keep the argument types of all subsystems in the transport. Instead, a call is a
type with a name and a reply type, and its subsystem registers the handler. The price is the name on the
wire (about 15 bytes) and one more copy of the arguments on each side. A call of a node to itself is not
encoded. The router holds weak references, because a boot that is replaced in the same process must
free its index.

## Not done

Commits and reads are still async functions around the synchronous Raft and apply steps. The simulation
already runs them under a seeded scheduler, so a rewrite would add no coverage.

## A trap

Moving the constant `MAX_CLIENT_COUNT` to another crate turned a `match` arm that named it into a
binding that matches everything. It compiled; only the lints showed it.
