# R43: a row waited behind a rival that it no longer had

The simulation found it, in seed 1386 at commit f5493428: "holds sites/1/total, whose row clashes with nothing".

A sync went on from work that three splits had held, and had heard of none. One review couldn't be joined with it, and so was noted as a rival, whose rows must wait after it. The join with the next review then brought the rival's hold along. The sync now had no other version of those rows, but they were held all the same.

The rivals are now checked again after all the joins.

That seed fails at that commit, and passes there with just this change. Seeds play differently at each commit, so `testdata/faults/reviews/row-waits-behind-a-rival-it-no-longer-has.sh` has the story. The cost was not measured.
