# ADAPTER-124: store batches conflicted on shared index pages

The LangGraph store kept quantized vectors in pages that many items shared, and each commit was conditional on the versions of those pages. A large batch
therefore conflicted with every writer of another item in its namespace.

The store now [searches in the cluster](../design/search.md) and has no pages, so a commit depends only on its own items.
`test_batch_ignores_overwrites_of_other_items_in_its_index_pages` was the expected failure, and now passes unchanged.
