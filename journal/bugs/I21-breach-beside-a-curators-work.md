# I21: `verify --merges` missed an edit of a frozen row beside a curator's work

- **Found by** a model, among the project's known issues.
- **How it showed.** A changed program put the edit on `main` in one move with a curator's commit to a related table, and nothing warned.
- **Cause.** She might have freed the row for a while, so the check passed over the whole move.
- **Fix.** It asks whether she did. The edit is a breach if the row is frozen before the move, in the edit's parent, and in each commit of the move that may have landed before it.
- **Test.** `TestAFrozenRowsEditIsFoundBesideACuratorsWork`, which has the honest case too.
- **Cost.** For a suspect edit, the tables of each curator's commit in the move are built. That was not measured.
