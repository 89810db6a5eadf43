# SEARCH-4: an approximate search of sparse vectors returned too few hits

Since ad4b44c3, 45 of 800 searches of 3,000 sparse vectors returned fewer hits than their limit of 4, and 9 returned none.

**Cause.** The probe raises the minimum score to the lower bounds of some vectors, and relies on those vectors to pass afterwards. `compute_bounds` first tests an upper bound from the
quantized query. In an approximate search both bounds are only probable, and for nearly equal vectors that upper bound can be below the lower one. My tests had only dense vectors.

**Fix.** The lower bound is at most that upper bound, so a vector always passes at its own lower bound.

**Test.** `approximate_search_of_sparse_vectors_fills_its_limit`.
