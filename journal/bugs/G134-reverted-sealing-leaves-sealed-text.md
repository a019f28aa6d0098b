# G134: a reverted sealing left sealed text in a plain column

**Found by** the tester of the clients, a model.

**How it showed.** A value that was written while the column was private stayed as `sealed:office:...` in the `TEXT`, with no conflict row.

**Cause.** A sealed cell is a text, and so seemed to fit.

**Fix.** It fits no plain type in a merge, as a file's cell fits no `BLOB`. So it is a conflict row. Keeping the sealed value keeps the column private, and a reader can give the plain value instead. The merge can't open it, since every machine must get the same result.

**Test.** `reverted-sealing-leaves-ciphertext-as-text`.

**Cost.** One question for each such cell.
