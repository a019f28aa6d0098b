# G18: errors in a staff list advised settings that `invite` lacks

It has the root of [G7](G7-secrets-leaked.md), which tells of it.
