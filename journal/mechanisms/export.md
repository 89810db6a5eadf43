# Mechanisms of export and import

These are the internal rules and thresholds behind [the manual's page](../../docs/operations/export.md).

- A namespace keeps the overrides of the run that exported its first group, unless its TTL is raised or removed before the export completes.
- A group that is deleted before its turn is left out. A warning names each group whose import is incomplete.
- An import buffers at most 256 MiB of data. With `--overwrite`, it also replaces a group that the import of another export has left incomplete.
- No name of a tenant, namespace, group or object becomes a path.
