# EXPORT-21: an export by an old command line corrupts searchable values

Two model testers found it in 95fe88a6. `tiermem export` of f5579644 against a cluster with search fields succeeded, as did the verification and the import. Each searchable value then began with its encoded fields.

**Cause.** The node sent the fields before the value to every caller. The old program drops the unknown `search_field_size`, and writes a file of version 2.

**Fix.** `ExportGroupRequest.format_version` states what the caller reads. Below 3, the stream fails before the first page with search fields. Omitting the fields instead would lose them silently.

**Test.** The scenario `export_refuses_search_fields_unless_the_caller_reads_them`.

**Cost.** The requests of 95fe88a6 equal those of f5579644 in every byte, so its command line is refused for such groups too, and must be upgraded with the nodes.
