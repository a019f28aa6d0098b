# C6: some scripts depend on timing (partly open)

**Found by** the first pass of testers, each a model.

The fault scripts now run last in CI, with the machine to themselves, and their limits are unchanged.

## A gate that let a hedge through

`reviews/busy-rejection-takes-unseen-work` broke its set-up on a busy machine, in up to two runs of five. Its proxy held only the first swap of the rejection. After 200 ms the program sent that swap again, as a hedge, and the proxy let it pass.

The proxy now holds every swap that is signed with the rejection's key. On a busy machine the script then passed 20 runs of 20, and failed 20 of 20 on 62ddca3f. Its control passed all 40.

## What still depends on timing

`laptop/large-sync-starves-beside-pushes` has a limit of 35 s. It missed that by a few seconds whenever the machine had several times as many busy processes as cores, and so did its control. `hosts/deadly-entry-kills-owner-each-time` failed once under such load, and we did not trace that. The other scripts that the testers named have not had twenty runs under load.
