# ADAPTER-34: a rerun of the migration discarded an answer in an imported copy

Found by a model tester.

## Symptom

After an export and an import of a migrated thread of format 2, a rerun reopened an answered interrupt.

## Cause

Changes to such a copy were detected by object versions, which an import makes equal. For the same reason, an
earlier answer of a task could win over a later one.

## Fix

If the versions prove nothing, the copy counts as changed when it has a checkpoint or a write that the source
lacks. Among unnumbered batches of equal versions, that with the longer list of answers is the later.

## Test

`test_rerun_keeps_an_answer_in_an_imported_copy_of_format_2`.

## Cost

Such a copy is read once more. If the source has since removed or overwritten a part of it, that is a failure
instead of an update.
