# B100: a guest who had left stopped every sync

**Found by** a long run of the simulation.

**How it showed.** Seed 930009066, at 0c03aecb: no sync ended in 30 minutes. No release had it.

**Cause.** A cleanup had asked to be a guest, and had ended. The host's clock had gone back, so its offer stayed live. Each laptop that took the lead handed it to the guest again before it had merged anything.

**Fix.** A laptop invites a guest once for each offer. One who still needs the time asks anew, as before.

**Test.** `TestAGuestIsInvitedOnceForEachOffer`. With the fix, the seed passes on that commit. It was not shown with real processes, since that takes a host whose clock can be set.

**Cost.** None.
