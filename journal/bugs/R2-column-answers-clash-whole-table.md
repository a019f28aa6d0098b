# R2. Two answers about one column made the whole table clash

**Found by** the first pass of testing, a model.

**How it showed.** Ines let the drop of a column stand, and Tom kept the column for another branch. When the two decisions met, the conflict row showed
two definitions of the table. Taking Tom's took his whole table, which deleted a row that had landed meanwhile. A rejection and an acceptance of one new column did the same.

**Cause.** Two decisions meet by making their place unknown in the base. A doubt about a definition had only the table's name, so all of the table became unknown.

**Fix.** A doubt names its parts (`bases/parts.go`): a column, the table's name, or its constraints. A base that lacks the column gets it, or the side that kept it would seem to
have added it, and nobody would be asked. If both sides have the column and a decision chose its values, those are unknown too, and clash cell by cell.
Constraints had no conflict of their own for one that only one side has, so there is a new aspect, `OfConstraints`, whose answer changes no row.

A table still clashes whole where the disputed work made, dropped or rebuilt it, or changed its key. Such a conflict row now says that each side comes with its rows, and how many.
That text is added only in the listing. In the stored resolution it would make two equal answers differ.

**Tests.** `two-answers-about-a-column-drop-others-rows`, `rejected-column-makes-the-table-clash-whole`, and four stories at the end of `merge/testdata/answered.story`.

**Cost.** A merge with such a doubt rewrites the base's table once. That was not measured.

## What a second test found

**Found by** the tester of the fixes of answers, a model.

Two answers about one dropped column still made the table clash whole if they were given in one review. The doubt that keeps the refused change out had no parts. It now names the column, whose cells then clash one by one.
`two-answers-in-one-review-make-the-table-clash-whole` shows it. Two such answers about a dropped table still ask about all of it.

Where two decisions differed on one constraint, the answer put all of a side's, and so dropped an index that had landed meanwhile. Keeping whatever the base lacks would not do: a constraint that one decision kept against its drop looks just the same.

**Fix.** A doubt names the index or constraint, which then clashes by itself, also if only one side has it (`definitions/rules.go`).
A dispute over a constraint without a name, or over `NOT NULL`, still asks about all of a table's constraints. Its conflict row shows them all, and the answer names each that goes.

**Tests.** `two-answers-about-a-check-drop-an-unrelated-index`, and the last two stories of `merge/testdata/answered.story`.

## The rest

Such an answer still dropped an index that had landed meanwhile. It now keeps each constraint that a person's own commit has added since the sides parted (`conflict/put_constraints.go`). The first try kept whatever the base lacks, which passed the script and is wrong for the reason above.

**Tests.** `two-answers-about-not-null-drop-an-unrelated-index`.

**Cost.** The answer reads the catalogs of both sides' commits.
