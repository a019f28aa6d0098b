# R11: a held value overrode its author's later one

The first pass of testers, all models, found it. Ben's 14 waited, and he then made the cell 12, which was the base's value. The review saw no change on `main`, and wrote 14 unasked. A held row that he had deleted came back in the same way.

Only writes from before the hold was heard of were compared with it. Now the last thing that the held work's authors have set in a cell counts too, if the review writes that cell. Additions to a count are left out, since they say nothing against another addition.

`held-value-overrides-its-authors-later-one.sh` in `testdata/faults/reviews` shows it, and `later-additions-that-cancel-are-no-later-word.sh` guards the counts. A review now reads its authors' later commits that may touch the held rows. That was not measured.
