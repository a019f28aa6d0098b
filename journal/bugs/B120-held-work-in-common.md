# B120, B122 and B123 (open)

The tester of the clients' record, a model, found these. `findWork` takes held work for common to both sides, so a revert or a kept row passes over it. [A patch](../held-work-in-common.patch) passes the three scripts. It is not applied, since it asks needlessly in 3 of 20 nearby stories, and no tester has seen it.
