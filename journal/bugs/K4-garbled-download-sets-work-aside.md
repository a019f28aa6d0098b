# K4: one garbled download threw saved work out of the queue

Found by the tester of the core, a model. One wrong bit on a lander's link set a sound entry aside for good.

The cause, the fix and its cost are in [K2](K2-damaged-lander-sets-work-aside.md). The test is `garbled-download-sets-saved-work-aside`.
