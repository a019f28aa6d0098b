# M200: the history missed the drop of a row that came again

A table was dropped, made again and given the same key, each in a commit. `trail_history` and `log --key` lacked the deletion. It is the same bug as [Q57](Q57-history-of-a-remade-table.md), which has the account and whose fix mended it. `history-misses-the-drop-of-a-row-that-came-again.sh` fails before that fix, and passes after it.
