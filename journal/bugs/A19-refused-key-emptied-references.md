# A19: a new key that was turned down still emptied the references to it

The tester of the merge, a model, found it.

**How it showed.** Under `ON UPDATE SET NULL`, the curator kept a site's old number, and its sample lost its site.

**The cause.** Only what a deletion had emptied was linked again.

**The fix.** It is one of the bugs that [what comes back](../what-comes-back.md) ends. The commit that changed the key says which children it emptied.

**Tests.** `promises/merge/refused-new-key-still-empties-its-references`, and `kept.story` in package `merge`.

**The cost.** None for other foreign keys.
