# G48: a clash that was settled on a stick held the crew's later work

- **Found by** the tester of the fixes of the guards, a model.
- **How it showed.** Ana settled Ben's clash with the home on a stick, and kept the home's value. The crew's later syncs then waited whole at home.
- **Cause.** Ben's sync was carried first, and held over the very clash that she had settled. Since G2's fix, her answer then counted as writing over waiting work.
- **Fix.** A sync of the cargo is not sent alone if it clashes with the host, and a later tip, in which a member has answered for it, doesn't. It travels inside that tip (`land/carry_settled.go`).
- **Tests.** `clash-settled-on-a-stick-holds-the-crews-later-work` and `locked-change-waits-inside-a-settled-clash`.
- **Cost.** The rules judge such syncs together, so `most-rows` sums them. The carrier tries two more merges for each. That was not timed.

If Ben's sync has reached the home by itself and waits there, a member's answer still waits too, as G2's fix means it to.

We also weighed landing the answer and leaving the hold open. Any later answer would then have been joined with the hold, and have erased it.
