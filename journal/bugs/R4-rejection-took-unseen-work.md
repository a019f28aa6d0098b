# R4: a rejection took work that nobody had seen

The first pass of testers, all models, found it in 17 of about 90 storms. `review --reject` lost its swap, started again, and turned down what the branch had gained meanwhile.

Each attempt compared the branch with the fetch before its own. The lost push had fetched, so the second attempt took the new head for one that the curator had seen.

The first attempt now pins the heads that it chose. A later one that finds another head is refused, and says that the branch has gained work.

`testdata/faults/reviews/busy-rejection-takes-unseen-work.sh` shows it. The cost is that such a curator must look again.
