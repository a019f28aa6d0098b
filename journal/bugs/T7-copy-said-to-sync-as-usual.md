# T7: a recovery said that a closed copy syncs as usual

Found by the tester of the operator's tools, a model. A recovery of a sound host wrote nothing, and so never learnt that the host takes no work.

It now tries [a swap](../asleep-in-a-restore.md), and passes on the refusal with the command that names a home. `recover-says-a-copy-syncs-as-usual.sh` shows it.
