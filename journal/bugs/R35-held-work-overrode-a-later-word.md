# R35: held work still overrode its author's later word

The tester of the fixes of holds, a model, found it. A held deletion took a row that its author had since corrected to the base's value. A held value overwrote a row that he had entered again. And a new spelling of his name hid his later edit.

A later write was matched only with a held write of the same sort, and authors were compared as whole strings.

Entering a row now counts as writing each of its cells, and a held deletion meets any later word in its row. Authors are compared by address, also where a split asks whether two syncs are one author's.

`held-deletion-overrides-its-authors-later-edit`, `held-value-overrides-row-that-its-author-entered-again` and `held-value-overrides-later-one-under-a-respelled-name` in `testdata/faults/reviews` show it. The cost was not measured.
