# SEARCH-21: one write time in nanoseconds failed the searches of other clients

A model tester found it in 95fe88a6. Each Python search that hit the document raised `ValueError`.

**Cause.** A commit accepted any `write_time_us`.

**Fix.** A commit with a time after the year 9999 is refused, unless it is an import. Hits and time filters clamp stored times to that limit.

**Test.** `write_time_after_the_year_9999_is_refused_or_clamped_in_an_import`.

**Cost.** None.
