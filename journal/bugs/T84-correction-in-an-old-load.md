# T84 and T120: a plain file undid a correction that was committed with its load

**Found by** the tester of the operator's tools (T84), and the developer of its fix (T120), both models.

**How it showed.** As F15: a list's 400 was corrected to 4 before the commit, and the next list put it back. In T84 0.5.0 had loaded it. In T120 the new program had, but it was of 200,000 rows.

**Cause.** 0.5.0 recorded no import that only added rows. And a large load is not read row by row, so only its author was looked at.

**Fix.** An old commit that added rows may be a corrected load, unless a recorded import has followed it. A large load that may be corrected counts as somebody else's, until the next import. My first version doubted every old import, which would have stopped each nightly list once. That is needless, since 0.5.0 did note its updates.

**Tests.** `plain-file-undoes-a-correction-in-an-old-commit` and `plain-file-undoes-a-correction-of-a-large-load`.

**Cost.** The first plain file that changes rows which one had added with 0.5.0 asks once, and `--base now` answers.
