# G37: a new row under a freed key held all of its sync

- **Found by** the tester of the fixes of the guards, a model.
- **How it showed.** Ben's renumbering of a row was held. Mal had it from a stick, and entered a new row under the old key. All of her sync waited.
- **Cause.** G2's fix knew a row by the least key that it ever had, so her row was taken for his.
- **Fix.** A row's being there is a cell of its own, which a move leaves alone. A new row writes over that cell only. Later edits of it write over nothing that came before it was entered.
- **Tests.** `new-row-under-a-freed-key-holds-whole-sync`, `edit-of-a-new-row-under-a-freed-key-holds-whole-sync`.
- **Cost.** Not measured.
