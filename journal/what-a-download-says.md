# What a download says

Three things were worked out again each night from names or from sealed bytes. Each now has one rule.

## Whether two rows are equal

No two sealings of a value are equal, so a hash of sealed cells finds no repeat.

| option | result |
| --- | --- |
| A keyed digest of each private value in the history | Rejected. Every laptop that imports needs the key, and could then test guesses of a phone number against any row. |
| Leave private columns out | A reader would be asked about files that plainly differ. |
| Compare the values that this laptop can open, and take other filled cells as alike | Chosen, as `hashOfValues`. It serves only questions, so a wrong match asks and never decides. |

## Which heading feeds a column

A download records, by the column's ID, the heading as the server wrote it. It also records the heading that each name in its options fell on.

- If a column's heading changes, the answers that the new one lacks leave the base, and so stay in the table. One returns to the base when the server fills its cell or deletes its submission. A row that a download lacks says nothing, and is judged by the first one that has it. Treating every empty cell of such a column as no edit was rejected, since the server could then never empty one.
- An option stays with its heading. It follows a new spelling only if that has never had a column of its own. Exact matching was rejected, since `--ignore phone` must still cover a question that becomes `Phone`.
- A heading is private if its column is, whoever made it so.

Downloads of 0.5.0 have neither record. Their headings are worked out from their options.

## Whether a submission was edited

A changed answer shows an edit, and so does the server's mark: `Edits`, `__system-edits` or `_uuid`. The server's other columns show none. Nor does a column that the form's table has just gained.
