# Y13: a crew had to drop a mass to take the new unit

- **Found by** the tester of a season's work, a model.
- **How it showed.** Ana settled a stick's clash over a dropped column. Ben's jar landed with no mass, and no curator saw it.
- **Cause.** His sync travelled home inside her answer, so it was never held.
- **Fix.** A sync goes home by itself if the answer drops values of it with their column or table. A row that was edited while the merge was open counts as converted.
- **Tests.** `crew-must-drop-a-mass-to-take-the-new-unit` and `crews-unit-is-converted-or-asked-about`.
- **Cost.** Her answer is then a member's change to a definition. It waits whole, with what the crew has built on it, until a curator has looked.
- **What failed.** At first her branch was joined with his review. A plain review then merged both with no question, and the mass was lost after all.
