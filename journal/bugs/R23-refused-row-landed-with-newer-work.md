# R23: a row that was turned down landed with its author's newer work

The first pass of testers, all models, found it. A curator turned Ana's ford down. Before that was synced, Ana's laptop sent more work, and the ford was split anew with it. `--accept` of that branch landed the ford.

A review that hasn't heard of a split is joined with it, or clashes with it. The quick test for such work stopped at any commit of a split, and the commit that takes refused rows out is one. So the refusal was never compared with the new split. The test now goes on past it.

The first script passed for another reason once R12 was mended, since the newer row no longer joined the held one. `turned-down-row-lands-with-work-that-refers-to-its-table.sh` forces the join. It is in `testdata/faults/reviews`, beside `turned-down-row-lands-with-newer-work.sh`. The cost was not measured.
