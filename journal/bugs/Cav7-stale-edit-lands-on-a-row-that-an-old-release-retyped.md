# Cav7: a stale edit landed on a row that 0.3.0 had retyped

- **Found by** the model that listed the promises, as a caveat in the manual.
- **How it showed.** With 0.3.0, one commit deleted the weir and entered the ford under its key. After the upgrade, a stale depth for the weir landed on the ford.
- **Cause.** 0.3.0 records nothing of that. Its commit has the same snapshot, edits and fields as one that updates the name.
- **Fix.** [One rule for work from before rows had IDs](../old-work.md).
- **Tests.** `stale-edit-lands-on-a-row-that-an-old-release-retyped`, `row-that-an-old-release-retyped-gives-either-side-whole` and `sample-lands-at-a-site-that-an-old-release-retyped`.
