# STATUS-17: `can-stop` counts the copies on wiped disks

**Found by** a model tester on 91696c0b and f78f88b9. Two nodes returned with empty disks, and their repair was pending. `status` was not
healthy, but said that the cluster survives any two failures, with `single_copy_shard_count` 0. `node can-stop` succeeded for each other node.
Pausing any one of them made 1 to 5 of 60 groups unreadable.

It showed for payloads with locations, and once for attached ones without.

**Test.** `history/can_stop_counts_copies_on_wiped_disks.py`. Full disks delay its repair.

**Fix.** The lower bound of the copies counted each responsive holder. It now omits a holder with a damaged segment or an unfinished segment check. It is 0 while the
oldest attached payload is from another leader, or has failed to get its locations.
