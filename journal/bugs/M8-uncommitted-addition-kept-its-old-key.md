# M8: uncommitted additions kept their old keys through a sync

The first pass of testers, all models, found it. A sync brought a renumbering while Ann had an uncommitted addition. The record of it stayed under the old key. So her addition became a typed value and clashed, or it passed to the row that took the key, and made a typed value there add up.

`Work.Redo` copied the working set's facts as they were. `counts.Follow` now takes each addition through the moves and the changes of schema between the two heads.

The two `uncommitted-addition-*.sh` in `testdata/faults/merges` show it. It runs only if there are uncommitted additions, and was not measured.
