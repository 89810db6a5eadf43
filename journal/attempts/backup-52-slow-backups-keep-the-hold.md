# BACKUP-52: the refusals of slow backups do not end the hold

Open; no code was changed. A model found this remainder of BACKUP-48 by reading, and reproduced it only in the simulation. Refusals
that are 60 s apart restart the 90 s. Backups of 60 s kept the hold. Backups of 50 s ended it, because the first retry delays are short;
from reading, 44 s keep it once the delay has reached 16 s.

| Option | Why not |
|---|---|
| A refused probe extends the period | One refused upload that nobody retries would end the hold, and thus delete the only backups of the dropped writes. |
| Raise the 60 s | It only moves the limit, and the documentation promises the hold for refusals that far apart. |

`slow_refused_backups_end_the_hold` shows it.
