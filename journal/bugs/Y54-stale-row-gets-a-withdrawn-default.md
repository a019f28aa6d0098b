# Y54: a stale row got a withdrawn default

- **Found by** a tester of the fixes, a model.
- **How it showed.** A required column was added with the placeholder 0, which was then dropped. A stale row landed with 0.
- **Cause.** New rows always got what `ADD COLUMN` had given the old ones.
- **Fix.** They get the present default, or none, if the first was withdrawn. See [first-defaults.md](../first-defaults.md).
- **Tests.** `stale-row-gets-a-withdrawn-default`, `stale-row-gets-a-mistyped-default`, and `defaults.story`.
- **Cost.** A merge across a changed default scans for one row that has the first.
