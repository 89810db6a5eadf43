# ADAPTER-141: one old item failed all searches of its namespace

**Found by** a model tester. An item of f5579644 with 170 embeddings of 1,536 dimensions made `build_indexes` and each search raise `LimitExceededError`.

**Cause.** The conversion committed each page as a whole, and the embeddings exceed the limit of an object.

**Fix.** The conversion leaves such items in their format, and returns them. The search filters and scores them in the client, and merges them with the hits. A warning names them.

**Tests.** `test_old_item_with_too_many_embeddings_is_found`.

**Cost.** Each search reads the whole namespace of such an item until it is replaced or deleted.
