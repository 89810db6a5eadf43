# QUORUM-7: no election succeeds on slow disks

A model tester found it. With fsyncs of 300 ms or more, the shards of a killed node had no leader for a minute, while
their terms rose.

**Cause.** An election takes the fsync of the candidate and then those of the voters. The timeout of 350 to 600 ms ran
during both. Its random part of 250 ms was also shorter than one fsync, so all voters became candidates.

**Fix.** From a new term until a leader is known, the timer stops while the replica writes its log. The timeout is
multiplied by up to 4, according to the latest write, and doubles with each failed election, to at most 32 times its
length. Pre-votes keep the normal timeout.

**Test.** `election_succeeds_while_all_fsyncs_are_slow`, with 400 and 2,500 ms.

**Cost.** The second of two failed elections in a row takes twice as long. After six, one attempt can take 19 s.
