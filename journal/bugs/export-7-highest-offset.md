# EXPORT-7: an import refused an exported offset

**Found** by a model tester (`access/import_rejects_exported_trace_offset`).

**Symptom.** A trace was created at offset 2^62 and trimmed. Its export could not be imported.

**Cause.** The limit bounded the initial offset, but not the offsets that appends reach.

**Fix.** One limit, 2^63, bounds both. Keeping 2^62 would have left existing traces without an import and without appends. No stored
entry can have reached the new limit, so none changes its effect.

**Test.** `trims::every_reachable_start_offset_can_be_imported` failed without the fix, at its first offset above 2^62.

**Cost.** An initial offset above 2^62 needs cluster version 5.
