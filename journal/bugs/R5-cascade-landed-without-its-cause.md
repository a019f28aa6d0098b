# R5: a cascade landed while its cause waited

The first pass of testers, all models, found it. Ben's deletion of a site clashed and waited, but the deletion of its samples landed. When the curator kept the site, the samples were gone. The same happened with `ON UPDATE SET NULL` on a `UNIQUE` value.

A split tied a parent's children to it only if a rule held its deletion, or if its key moved.

Now any held change that takes a key or a unique value away from its row holds the changes of the children that referred to that value. This also covers a deletion that waits only because somebody else added a child, since turning that down lost the other children in the same way.

`rejected-deletion-keeps-its-cascade.sh` and `turned-down-renumbering-leaves-children-null.sh` in `testdata/faults/reviews` show it. The cost is that children which were deleted or moved by hand, in the same sync as their parent, wait with it.
