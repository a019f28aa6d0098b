# R6: `most-rows` doubled rows that came back under overlapping keys

The first pass of testers, all models, found it. Ana entered the counts 1 to 10 again as 6 to 15. The rule held her deletions and overwrites, the last five rows landed, and a rejection left them there twice.

New rows were compared only with pure deletions. They are now compared with overwritten rows too. They wait if they are more than half as many as the deletions, or if more than half of all the lost rows come back. The second test is for rows that new ones have pushed down, where nothing is deleted.

`rows-imported-again-under-overlapping-keys-double.sh` and `rows-pushed-down-by-new-ones-double.sh` in `testdata/faults/reviews` show it.

The lander keeps a digest of each overwritten row while it compares, if the sync also inserts in that table. Time was not measured.
