# G57: one settled clash makes `most-rows` sum the crew's syncs (open)

- **Found by** the tester of the fixes of restores and carriers, a model.
- **How it showed.** Small syncs of several people waited together, under the name of the member who had settled a clash in the first.
- **Cause.** Since the fix of G48, a sync that clashes travels inside the one that settles it, and so do all that build on it.
- **Tests.** `settled-clash-sums-the-crews-syncs`, which is expected to fail.

No fix was built. The syncs between can't land before the answer, so the lander would have to count rows by sync within one entry. Undoing G48's fix holds more.
