# ADAPTER-107 and 103: a cache prevents the verification of a repair

A class that transforms its appends looks like one whose clear has changed its encoding (ADAPTER-104).
Only an uncached read after the repair tells them apart.

A prototype called `add_items([])` to invalidate the cache before that read, and again after a reverted repair. It refused deletions
during these calls. The script of ADAPTER-107 passed, and the cases with transformed items fell by about 100 of 5,972.

It was rejected because 8 cases were worse. If the clear changes the encoding and the second call fails too, the stored items are
as before, but the cache keeps the empty view of the verification until the next write. It also cannot help a write-through cache,
or a class that returns early for an empty list.
