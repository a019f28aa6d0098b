# Cav62: a sum left out the cells that a laptop could not read

- **Found by** the project's own caveats, and shown by the tester of the guards, a model.
- **How it showed.** A removed reader's `sum(reveal(n))` gave part of the total, with no word.
- **Cause.** `reveal` gave NULL for any cell that it could not open.
- **Fix.** It fails on a laptop that has other keys of that group. A damaged cell has no value for anybody, and stays NULL, which is how a reader finds it.
- **Tests.** `sum-leaves-out-cells-that-cant-be-read`.
- **Cost.** Such a laptop must leave the later rows out of its queries.
