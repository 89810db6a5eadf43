# EXPORT-9: an export could resume against a drill

**Found** from the code, as a lead of the fix of EXPORT-4.

**Symptom.** A cluster on copied directories returned the `source_id` of its original, so a resumed export would mix the groups of both.

**Cause.** That ID lacked the history.

**Fix.** It has the identity by which clients tell a copy from its original.

**Test.** `cluster_copies::identities::drill_has_another_source_id_than_its_restarted_original` failed without the fix.

**Cost.** An export also starts again after a move of the whole cluster to copied directories.
