# A59: a kept site lost a crewmate's held addition

The tester of field stories, a model, found it.

**How it showed.** On a stick, Cy renamed a site and added 5 herons, and Ann then deleted it. Both waited at home. `ours` kept the site with 10 herons, and nobody was asked about his name.

**The cause.** Her hold was made on top of his. Its base has his commit in its history, though not in the row, so the deleted row seemed to have nothing new.

**The fix.** The base of a kept row leaves out the work behind every hold of that row that still waits for one of the two, also a hold within a hold.

The first try did so for all earlier deletions at once. With two deletions in one hold, an addition that both had heard of then counted twice. Each is now compared by itself.

**Tests.** `kept-site-loses-a-crewmates-held-addition`.

**The cost.** A kept row is looked up in both commits of each hold on the deleting side.
