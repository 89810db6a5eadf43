# ERASE-55: erased bytes stayed in a spare file after `erase` had returned

Found by CI: `erase_names_what_is_down_and_survives_restarts` failed once on a loaded machine, with erased values in a `.spare` file. Class: leak, for up to 30 s unless the file is reused.

**Cause.** A deletion renames the segment, syncs the directory, and only then tells the catalog of the spare. A pass that read the segment in between got `NotFound`, took it as gone, and disposed of the
spares before this one was listed. That order was inferred from the code, and the new test reproduces it; the log of the failed run does not show it.

**Fix.** `erase_deleted_segments` first waits for the running deletions.

**Test.** `erase_deleted_segments_waits_for_a_segment_that_is_becoming_a_spare`.

**Cost.** A deletion can wait for the earlier ones once in each pass.
