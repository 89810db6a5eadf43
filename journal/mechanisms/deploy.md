# Mechanisms of connection limits

These are the internal rules and thresholds behind [the manual's page](../../docs/operations/deploy.md).

A node raises its soft limit to the hard limit, and keeps three quarters, at most 16,384, for files and peers. The rest, at most 65,536, is for client connections: a limit of 65,536 admits 49,152 client processes. The HTTP port gets a sixteenth of the kept part and any remainder, at most 65,536: 1,024 connections at that limit, and 50,176 at twice that. Beyond its share, the node closes idle connections, and their clients reconnect. While nearly all have calls in progress, further data calls get a retryable `UNAVAILABLE`.
