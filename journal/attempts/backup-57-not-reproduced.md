# BACKUP-57: a shard without a backup long after its split

Open, and not reproduced. The script kills no node, so a simulation added that: `backup.max_age` of 8 s, no first backup, a fifth of the archive requests failing, and four splits in ascending or descending order,
each followed by the crash of a random node. In half of the runs, 2% of the requests also hung. With 12 seeds, a clone restored from the archive 5 s after the last restart. The scenario was not kept, because it never failed.

The run that showed the bug also answered 507, and switched the archive to outdated copies; its series had 27 such switches in five runs. A cluster writes no backup to an outdated archive, so that may explain it.
The reading of the code found no other cause: a split does not abandon a running backup, and the pause after a failure is at most half of the interval.
