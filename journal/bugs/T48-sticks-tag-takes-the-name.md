# T48: a stick's tag took the name of the laptop's own

**Found by** a tester of the fixes, a model.

**How it showed.** A sync shared the stick's `final`, and then advised a push of the laptop's own `final`, which was refused.

**Cause.** [The fix of T16](T16-tags-stay-on-a-carrier.md) didn't look at the laptop's tags.

**Fix.** A sync leaves a carrier's tag behind if the laptop has that name on another commit. Its user can push the own one, or delete it and sync.

**Test.** `sync-gives-a-tags-name-to-the-sticks`.

**Cost.** None.
