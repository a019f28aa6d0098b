# R68: a cascade landed where another child took the key

The merge's model found it.

**How it showed.** Ben entered the weir again with `REPLACE`, and moved another site's sample to the key of the one that went by cascade. His weir waited, but the old sample was overwritten on `main`.

**The cause.** The split took no key of a move for one whose row may have gone by cascade.

**The fix.** Such a key counts unless its own row went to another key.

**Test.** `merges/cascade-lands-where-another-child-takes-the-key`.

**The cost.** A child that takes another's key waits with a held edit of that one's parent. Time was not measured.
