# The cost of a turn at saturation

## Problem

At saturation, c8bf7d13 [served 12,084 turns/s](final-measurements.md), and the previous release, f5579644, served 14,460.
