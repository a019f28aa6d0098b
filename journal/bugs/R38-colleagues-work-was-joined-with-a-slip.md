# R38 and R39: a colleague's work was taken for part of a held slip

The tester of the fixes of holds, a model, found both. R39 came of the fixes of R12 and G9.

- R38: Ben had Ana's slip of 21,000 rows from a stick. His addition to another row was put on her branch, and rejected with it. With a small slip his work landed, but he was told of a rejection.
- R39: two additions to a count clashed in a review, after such a sync.

There were four causes.

1. Any new row joined a sync with a review that `most-rows` held, in case it brought the deleted rows back. The rows are now compared first, by the test that decides whether they would wait.
2. Past 20,000 rows, the new split held all of the table's changes. It now names just the rows that were held before, however many.
3. That split also recorded its reason under the whole table. The count of additions reads such a reason as "all of this work's additions here were taken back", so Ben's landed addition looked like a typed value. The reason is now recorded under the rows alone.
4. A rejection named everybody who had touched the table in the held work. It now names those who touched the rows that wait.

`large-slip-takes-colleagues-count-along`, `landed-row-is-called-rejected-with-a-slip` and `additions-clash-after-a-rejoined-sync` in `testdata/faults/reviews` show them. The first fix alone would pass those, so `large-slip-takes-count-along-with-a-child` and `additions-clash-after-a-sync-rejoined-for-a-child` reach the next two, and `landed-child-is-called-rejected-with-a-slip` the last.

Such a split now keeps a key in memory and a reason in the commit for each held row. That was not measured.

A later tester, a model, showed that any change to a child of the held table still joined the sync with the review. All of it landed, but it exited 3. A child now joins it only if it refers, or did refer, to a held row. `landed-child-exits-as-if-it-waited` shows it.
