# R22 and R12: a hold on a table was taken for a hold on all its rows

The first pass of testers, all models, found both.

- R22: all of Ana's changes to a table waited. A decision about a row that she had never seen made her review say that she deleted it, and `theirs` deleted it from `main`.
- R12: a rule held Ana's slip. Ben had it from a stick, and his later work in that table was put on her branch and rejected with it. Her new column was listed under his name.

A split records one reason for a table that a rule or a definition holds. Its readers took that for every row of the table.

`dispute.Holdings` now answers which rows a split holds: those that it names, and in such a table those that it changes. The comparison of decisions, the lander and `revert` all ask it.

That alone was not enough. Work that may refer to a held row is still joined with it and split anew, and the rule then held the whole table again. Such work is now judged by itself. A breach that comes only from the joined rows holds only those.
The narrower test also let one case through that the wide one had caught by luck: Ana enters her deleted rows again before she hears of the hold. So new rows in a table that `most-rows` holds are joined too, and then compared as in [R6](R6-returning-rows-doubled.md).

These scripts in `testdata/faults/reviews` show it: `held-table-asks-about-rows-its-author-never-saw`, `slip-on-stick-takes-colleagues-count-along`, `curators-row-is-held-with-a-members`, `held-column-is-listed-under-a-colleague`, `rejoined-slip-takes-colleagues-count-along` and `rows-entered-again-before-hearing-of-the-hold-double`.

It takes eight bytes for each held row of a table that is asked about. Time was not measured. If more than 20,000 held rows of one table are joined with later work, the rule holds that work's rows there too.
