# T42: a failed download forgot the damage

**Found by** a tester of the fixes, a model.

**How it showed.** `files fetch` named a photo as damaged. Its original was attached, called saved, and never sent.

**Cause.** Only `verify --remote` remembered damage. See [T13](T13-damaged-photo-counts-as-saved.md).

**Fix.** An opening or a `files fetch` adds to the same list, so the laptop sends an original that is attached there.

**Test.** `original-is-not-sent-after-a-failed-opening`.

**Cost.** One write on the laptop when a download finds damage.
