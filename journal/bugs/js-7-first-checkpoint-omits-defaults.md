# JS-7: the first checkpoint omitted the defaults of channels

A channel that has only its default has no version, so it is never in `newVersions`. With durability `exit`, a random default such as an ID changed in the second turn, unlike with `MemorySaver`.
A channel without a version is now always stored. The test is "the default of a channel is stored with the first turn" in `saver-runs.test.ts`.
