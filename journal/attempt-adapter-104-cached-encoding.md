# ADAPTER-104: a cache hides that the class cannot decode the repaired items

A class whose clear changes its encoding, and whose append invalidates its cache, answers the read after the repair from that cache.
The original items then stay, and are unreadable. 86a5a7f keeps this history.

Setting `needs_uncached_read` for an encoded append of as many items as were deleted fixes all 108 such cases of a matrix of 3,564,
and makes none worse there or in the three other matrices. From the code, a class with such a cache that encodes its items and truncates
them in `get_items` would then store its view again, as in 86a5a7f.
