# F47: a corrected village stopped a feed

**Found by** the tester of the clients, a model. A table of lab results referred to a repeat with private names. Any edit of the household then refused the whole download.

**Cause.** The fix of I13 takes such rows for new ones, and a new row may not inherit children.

**Fix.** The children are taken out of the merge's base, so they clash as the office's work. Sealing the cell again in the same row was rejected, since another person would then inherit the result in silence. The first try did the same for rows whose answers have changed. That was undone, since `theirs` deletes the children, and the older refusal lets the user move them first.

**Test.** `corrected-village-stops-a-feed-with-lab-results.sh`.

**Cost.** The night still ends with a conflict row.
