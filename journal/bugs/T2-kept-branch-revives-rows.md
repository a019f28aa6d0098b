# T2: merging `before-upgrade` brought back deleted rows

Found by the tester of the operator's tools, a model. The branch's first commit held all that the old merge had taken from the other side, as its author's own new work.

A merge of that branch now applies only what follows its first commit, as an ordinary commit. That also mends the branches that 0.5.0 made.
To give the first commit the merge's sources as parents would accept their open conflict rows unasked. To lay the edits onto the reopened merge would put back the old release's wrong results too, since nothing tells those from edits by hand.

`merge-of-before-upgrade-revives-a-deleted-row.sh` shows it. The branch doesn't count as merged afterwards.
