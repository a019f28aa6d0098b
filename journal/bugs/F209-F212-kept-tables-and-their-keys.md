# F209 to F212: what A220's fix gets wrong

The tester of the fixes of files and kept tables, a model, found all four. They ended with `mergeDropped`: see [the decision](../answers-never-guess.md).

**How they showed.** A table is kept after its drop was accepted. A sample then ends on another site if keys were corrected meanwhile (F209, F212), or is missing from a site that was kept with it (F211). A kept column gets back a value that the same review overruled (F210).

**The cause.** `mergeDropped` merges one table and doesn't follow its foreign keys. That is older than A220's fix, which sends accepted drops through it too. In F210, the turn that accepted the drop counts as one more drop, and the tables before it have the overruled value.

**What was weighed.** Undoing A220's fix ends all four, but a kept table then loses everything that had landed since its dropper last synced, with no corrected key needed. Undoing it for columns alone would end F210. On the program without it, `column-kept-in-the-review-that-accepts-its-drop` loses a count of 140. So the fix stays. No cure in `mergeDropped` was tried.

**Tests.** `kept-table-puts-a-sample-on-another-site`, `kept-column-brings-back-an-overruled-value`, `site-kept-with-a-dropped-table-loses-its-sample` and `kept-tables-put-a-new-sample-on-another-site` follow the refusal's way on.
