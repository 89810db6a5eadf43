# BACKUP-18: `--at` ignored a positive UTC offset

## Found

A model tester found it. `14:22:47.9+02:00` was read as UTC, so the restore included a wrong deletion
(`backup/restore_at_ignores_utc_offset`).

## Cause

The lenient parser of `humantime` skips what follows a fraction.

## Fix

`chrono` parses the time and applies its offset. A time in the future is a usage error.

## Test

`parse_time_us_applies_offsets_and_refuses_the_future` in `tiermem`.

## Cost

None; `chrono` was already an indirect dependency.
