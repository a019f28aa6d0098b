# A318: a held count is listed only under its row's last writer

**Found by** the tester of field stories, a model.

**How it showed.** Ana's recount went to Ben by stick, and he added a note to the row. Her count clashed at home. `trail_held` named only Ben, and her sync said nothing.

**Cause.** A held row had one author, its last writer.

**Fix.** It also has as coauthors those who last wrote its other changed cells, or added to a COUNTER (`split/coauthors.go`). `trail_held` lists the row once for each, and `sync`, `status` and `members` count it for each. Joining the names in one `author` would have broken every query by name.

The first try also named the writers of rows that a merge on the branch had judged. `held-row-named-for-rejecter` showed that this names someone whose value was turned down, so such rows keep their one author. So does a row whose key the crewmate corrected.

**Test.** `held-count-is-listed-only-under-the-crewmate-who-added-a-note`.

**Cost.** `trail_held` can have more lines than rows wait. A branch's commits are read twice if two people edited one row.
