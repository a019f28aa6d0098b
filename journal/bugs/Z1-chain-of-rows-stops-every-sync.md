# Z1: a deleted chain of rows stopped every sync

This has one cause with [Z11](Z11-line-of-rows-stops-every-sync.md), whose account covers both.
