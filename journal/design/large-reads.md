# Month-old reads of 1 MiB on separate machines

## The question

On 60 and on 300 machines, a month-old read of 1 MiB took 1.6 to 2.0 times a TCP exchange of that size at p50, and 2.4 to 3.3 times at p99. Where does the rest go:
to the disk, to the node, or to TCP on connections that are mostly idle? A loopback network has no round trip, no congestion window that matters and no loss, so one machine
cannot tell. Ten nodes with the request rate of one node at full size are enough.

## The answer

Ten nodes with 2 vCPUs, two generators, TLS, a round trip of 2 ms, and 5a8567b1 with `--profile quick`. Each cell is one run of 50 s with about 500 reads; the two generators are shown apart.

| Setting | p50 ms; TCP | p99 ms; TCP |
|---|---|---|
| The machines' default, BBR (two runs) | 11.3 to 12.0; 8.2 to 8.7 | 49 to 70; 23 to 39 |
| CUBIC | 12.3, 12.6; 8.2, 9.0 | 38, 46; 42, 22 |
| CUBIC, without slow start after an idle time | 11.5, 12.6; 8.1, 9.2 | 76, 121; 43, 46 |

**The p50 is the confirmation of the leader.** It exceeds the exchange by 3.1 to 3.4 ms at every size from 16 KiB to 1 MiB. The early fetch hides the disk. My first guesses, the pacing
of BBR and the congestion window of idle connections, were wrong: neither setting changes anything beyond the noise.

**The tail is the first large read of each connection.** The share over 50 ms was 1.5% with 20 connections, 7% with 300 and 14% with 7,200, while the exchanges reuse a few busy ones.
Plain sockets on the same machines confirm it. Each had carried four replies of 22 kB, and then got three of 1 MiB; 150 connections for each row and generator.

| Receiver | First reply: p50; p90 ms | Second | Third |
|---|---|---|---|
| Default | 18.5, 24.6; 29, 38 | 8.9, 10.2; 14, 19 | 8.4, 8.6; 12, 14 |
| `SO_RCVBUF` of 2 MiB | 8.3, 7.9; 11, 11 | 8.3, 7.9; 12, 10 | 8.2, 7.7; 11, 11 |
| **`SO_RCVLOWAT` of 2 MiB, and then of 1** | 8.3, 8.2; 12, 12 | 8.3, 7.8; 11, 11 | 8.3, 7.7; 12, 11 |

The client now does the last (`receive_window.rs`). `SO_RCVBUF` is as fast here only because these machines allow 4 MiB; with the usual limit of 208 KiB it would cap every download.
The MTU of 60,000 bytes makes the initial congestion window 600 kB. With an MTU of 1,500, the sender's slow start would remain.

Sockets that nodes accept keep the default, because a node may have 65,536 of them. Those to the archive keep it because the HTTP client offers no hook.
