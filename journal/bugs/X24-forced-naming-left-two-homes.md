# X24: a forced naming left two homes

Found by the tester of the core under faults, a model. A member named a restored copy with `--also`. The curator's `remote home --force` then found it to be the home already, and did nothing, so the old address stayed open.

With `--force`, the home is now named anew whenever its record has another address, and keeps none. A second call changes nothing.

`forced-naming-leaves-two-homes-after-also.sh` shows it. The cost is that the home's true other addresses must be named again.
