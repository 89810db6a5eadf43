# ADAPTER-123: a pruned draft cannot be copied back to its unchanged original

Found by a model tester, as a regression of the fix of ADAPTER-113. The latest checkpoint of the original is absent from the pruned draft, and was written
after the fence, so it counts as a continuation. The copy raises `ConflictError` and changes nothing. That fix stays, because hidden turns are worse.

No fix was tried. A copy could store a digest of the copied checkpoints in the fence of its target.
