# T43: a move left behind a photo that had been put back

**Found by** a tester of the fixes, a model.

**How it showed.** A rotten photo was copied back from a backup after a failed repair. The check said `ok`, and a move then exited 0 without it.

**Cause.** Since [the fix of T13](T13-damaged-photo-counts-as-saved.md), a repair has the log call such a photo lost. Copying it back tells the log nothing, and a move went by the log.

**Fix.** Whatever takes photos from one host to another also tries those that the log still calls lost, as an opening does. Damage in those is no news, and fails nothing. A repair of the home sends such a photo again, so that the log names it.

Undoing the log's entry would have brought T13 back for every laptop but the one that checked.

**Test.** `move-leaves-a-photo-that-was-put-back`, `returned-home-gives-a-photo-that-was-put-back` and `repair-names-a-photo-that-was-put-back`.

**Cost.** A photo that is lost for good is tried again by a move, and by each sync with a carrier that lost it. A repair stores a second copy of one that was put back.
