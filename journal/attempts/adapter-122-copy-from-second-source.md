# ADAPTER-122: a copy from a second source hides turns of the target

Found by a model tester; 86a5a7f has it too. Two drafts of one thread each get a turn, and are copied back. The second copy hides the first draft's turn.
The fence of the target says `unchanged` after a copy, and the fix of ADAPTER-118 trusts that for any source.

No fix was tried. The fence could name the incarnation of the source.
