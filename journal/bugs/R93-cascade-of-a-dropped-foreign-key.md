# R93. A cascade landed without its cause if its foreign key was gone

**Found by** the merge's model, at seed 70048047.

**How it showed.** Ben deleted a site, whose samples went by cascade, and then dropped the table of sites or the foreign key. His change to the sites waited and was rejected. The samples' deletion had landed.

**Cause.** A split tied children to parents only by the foreign keys that work at the backlog's end.

**Fix.** `split/unlinked.go` looks at each foreign key of the base that acts on a deletion, and that the backlog no longer has. Whatever looks like its cascade waits with anything that waits in the tables above.

**Tests.** `merges/cascade-lands-though-its-foreign-key-is-gone`, and the story in the model's `found.txt`.

**Cost.** In such a backlog, a child that was deleted by hand can wait without need. No time was measured.
