# H17: an interrupted move left two homes

- **Found by** the first pass of testing, a model.
- **How it showed.** After a killed `remote home`, both hosts said `home: true`.
- **Cause.** The laptop recorded the new home before the old one was told.
- **Fix.** The naming is only proposed to the old home's swap. The laptop keeps it once a manifest has it.
- **Tests.** `interrupted-move-leaves-two-homes` and `sync-after-interrupted-move-makes-two-homes`.
- **Cost.** None.

[Moving the home](../moving-the-home.md) has the design.
