# CLIENT-7: a failed `get --output` destroys the file behind a link

**Found by** a model tester. The file had 7 MiB of a 96 MiB object.

**Cause.** For the sake of /dev/stdout, every symbolic link was written in place.

**Fix.** Links are resolved, and the regular file behind them is replaced atomically. Only devices, pipes and the links of /proc
are written in place.

**Test.** `test_get_replaces_the_file_behind_a_link_and_keeps_its_mode`.
