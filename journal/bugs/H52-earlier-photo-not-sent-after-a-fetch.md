# H52: a fetch before the first sync with a restored home left an earlier photo unsent

- **Found by** the tester of the fixes of the guards, a model.
- **How it showed.** A stick had told the laptop that the home had both her photos. After a restore and a fetch, her sync sent only the later one.
- **Cause.** The fix of H48 searched the whole history only in the very sync that first reached the home.
- **Fix.** Any command that first finds a remote to be the home makes the next search go through the whole history.
- **Tests.** `earlier-photo-with-receipt-is-not-sent-after-a-fetch`.
- **Cost.** One more such search on a laptop that has files. That was not timed.
