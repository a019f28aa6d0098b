# R87: a held or rejected replacement holds work on the old row (open)

A tester of the fixes of holds, a model, found it. 0.3.0 has it too.

**How it shows.** Ben gives the weir's number to the spring, and that is rejected. Cy has seen none of it, and her new sample at the weir waits as a tangle. Nothing is lost.

**The cause.** A key counts as used again once a deletion and an insertion are on one side. Nothing notes that the base's own row was put back.

**Not mended.** No fix was built. To forget rejected commits is right only if no later answer has brought their row back, and a mistake there would give a child to the wrong row.

**Test.** `reviews/rejected-replacement-holds-work-on-the-old-row`, which is expected to fail.
