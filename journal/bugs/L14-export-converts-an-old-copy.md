# L14: `export` converts a copy of an earlier release

**Found by** the tester of the nodes' and the laptop's fixes, a model.

So do `verify --remote` and `review --list`. L5's fix lets a reader skip its cache, but these save records that later commands need, so skipping them would be worse.

We looked at leaving the copy's format number as it is. But all exports are in one record, and all that was fetched in another, and each is rewritten in the new form. The earlier release would then go on with records that it may misread, where now it refuses. Writing both forms would be code that serves only old programs. The guide now names these commands, which is no fix.

## Once files named their base

A labelled export of committed rows needs no record, since any laptop can import it. So on a copy of an earlier release it saves none, and converts nothing. `export-converts-an-old-copy` shows that.

An export of uncommitted rows or of a query still converts the copy, since only the record says what it had. So does a fetch, which `review --list` and `verify --remote` make: it may bring commits that the earlier release would misread.
