# ARCHIVE-44: a move reads the pack back from memory

A model tester found it in 95fe88a6. While a slow download was open, a move to the archive accepted a damaged pack, and dropped the last intact copy of 2 of 6 files.

**Cause.** The read-back of a move had the priority of a promotion. Such a read reuses the buffer of a completed GET, and takes the answer of any service.

**Fix.** A read-back never has an urgent priority, and a read that is not urgent no longer joins any other GET. So the scrub reads the stored bytes too.

**Test.** The scenario `move_does_not_read_a_pack_back_from_the_buffer_of_another_read`.

**Cost.** The read-back of a move is not hedged, and queues with the background reads. Two background reads of the same bytes send two GETs.
