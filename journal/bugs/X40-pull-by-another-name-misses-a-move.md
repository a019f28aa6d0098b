# X40: a pull by another remote than origin missed a move

See [T22](T22-silent-reads-after-a-move-to-a-copy.md). `pull-by-another-name-misses-a-move.sh` shows it.
