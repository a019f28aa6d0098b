# B80 and B82: an answer that meets a rejection, or a longer branch (open)

A long run of the simulation found them, at the seeds 930003105 and 930012567. [A patch](../answers-beside-rejections.patch) mends both scripts, and corrects the ledger in two places. No tester has tried it, so it is not applied.
