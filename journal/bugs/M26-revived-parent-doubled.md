# M26: bringing a row's parents back doubled one of them

A sweep of the model found it, as seed 50001862.

**How it showed.** An answer to a tangle brought the weir back, and it was renumbered. A later answer that brought back a jar and its parents added a second weir.

**The cause.** Moves record a row that an answer brings back as a new row. An answer knew it again only under its old key.

**The fix.** Where a row's trail is cut, an answer follows the new row that came in its place (`Trail.Successor`). If its cells are the same, it is that row. If they differ the answer is refused, as it is when another row has the key. `ours` is never refused.

**Tests.** `merges/revived-jar-doubles-renumbered-site`.

**The cost.** `theirs` may be refused where that new row really is another. The orphan can then be mended with SQL.
