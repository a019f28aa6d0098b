# R13: a fast-forward into `main` took its work back

The first pass of testers, all models, found it. A rejection on `lab` had taken out work that `main` has. A merge of `lab` asks about that, but a fast-forward compared nothing, and the rows left the laptop's tables.

A merge by hand into `main` now makes the test that `push` makes. If the fast-forward would take work back, it is a real merge, with conflict rows.

`fast-forward-takes-back-without-asking.sh` and `merge-by-hand-fast-forwards-over-a-rejection.sh` in `testdata/faults/reviews` show it. Such a merge is made twice, once on trial. That was not measured.
