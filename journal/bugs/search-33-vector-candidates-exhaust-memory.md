# SEARCH-33: searches over similar embeddings took a node beyond its memory

**Found by** a model tester in 3da70ed5. 256 callers searched 150,000 coordinates of one city, and a node with the budget of one of 2 GiB exceeded that in 6 s.

**Cause.** A scan kept each document whose upper bound reached the ranking, and the search charged those candidates only after its last page.

**Fix.** The candidates of a search take at most 256 KiB plus 512 bytes for each rank, which it reserves at its start. At that limit it prunes them. If that frees
less than half, the first pass drops all and only finds the minimum score. A second pass then collects candidates up to the limit, rescores them, and continues.

Two simpler rules were rejected without a trial. A charge after each step comes too late, because one step can find a million candidates, and it refuses the searches of a large
group for ever. Rescoring during the first pass would fetch all of an early cluster of equal embeddings, even if later pages exclude it.

**Test.** `search_of_similar_embeddings_needs_little_memory`; `overlapping_bounds_keep_few_candidates_and_give_exact_hits` checks the hits of the second pass.

**Cost.** Each vector search reserves 256 KiB more. One that exceeds the limit reads its pages twice, compares all codes even if it is approximate, and fetches
its candidates 1 MiB at a time ([16 MiB from the archive](search-41-serial-reads-of-candidates.md)). It still rescores each document that the codes cannot exclude, so many such searches at once time out.
