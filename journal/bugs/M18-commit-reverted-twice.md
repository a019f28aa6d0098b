# M18: a commit could be reverted twice

The first pass of testers, all models, found it. A commit added the ford and was reverted, and Ann later added the ford for good. A second revert of the first commit deleted hers.

An earlier revert was looked for only if the new one clashed or changed nothing. It is now looked for first. One that a curator turned down doesn't count, or nobody could ever revert that commit.

`testdata/faults/merges/reverted-commit-reverted-again.sh` shows it, and `testdata/faults/reviews/rejected-revert-can-be-made-again.sh` guards the exception. The cost was not measured.
