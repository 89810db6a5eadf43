# JS-23: a refused store batch changed other namespaces

A model tester put an item with a long key, 200 levels or too many embeddings into a batch. The batch threw an error that promises no effect, but its deletion in another namespace was applied.

The store now checks each item before the first commit, with the validation of the Rust client and the JSON parser of the nodes. That serializes the attributes a second time.
Any other failure after a commit of the batch, such as a quota, is reported as `OutcomeUnknownError`, with the original error as its `cause`.

The tests are "an item with ... fails its batch before any commit" and "the error of a partly applied batch" in `store.test.ts`.
