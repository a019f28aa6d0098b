# B7: cleanup in a loop made a photo's upload endless

**Found by** the tester of the core under faults, a model.

**How it showed.** The push began its photo 8 times in 85 s, without a word.

**Cause.** A shipment that cleanup had voided was sent again without limit.

**Fix.** After three tries the command exits 7, and names the cause. It can't do better, since a grace of nothing asks cleanup to take whatever is unfinished. Seed 240 of the simulation meets this bound too, and refused the first form of the error, which was of no kind. It is now of the kind that a later try may cure, as an outage is.

**Test.** `cleanup-in-a-loop-starves-a-slow-photo`.

**Cost.** None.
