# Y73: a late row got the next year, once its own was archived

- **Found by** a tester of the fixes, a model.
- **How it showed.** The office archived 2025, and made 2026 the default. A late row of 2025 landed as one of 2026, unasked.
- **Cause.** A first default that no row had was taken for a corrected slip.
- **Fix.** The row is then a tangle, with one default on each side. See [first-defaults.md](../first-defaults.md).
- **Tests.** `late-row-gets-next-year-once-its-year-is-archived`, `curator-chooses-a-late-rows-year`, and `defaults.story`.
- **Cost.** Late rows also wait after a committed slip has been corrected. If the column is in the key, and the office has an equal row under the present default, the table clashes whole.
