# R20: two things that were only seen

The first pass of testers, all models, saw both, and left no script.

With slow merges, 5 of 86 batches differed from landing one by one. The separate merge of large syncs was deleted for K3, so that path is gone.

Three plain syncs waited whole on `main`, for no reason that was found. That is still unexplained. It was looked for on the real program in 135 random stories of 24 steps: three laptops edited, added to, replaced and deleted a few rows with a cascading key, and a quarter of the edits were synced by a laptop that then forgot the outcome. No sync waited whole. Those stories had no reviews, rules or sticks. The simulation has all three, and its judge asks for the cause of each whole wait. It found none without one in 2,000 seeds.

That doesn't show that the fault is gone. Such a wait loses nothing, and a review lands it.
