# A174: an archive that names a successor kept a stale copy

**Found by** a tester of the fixes, a model.

**How it showed.** A kept site was in both tables. No release that looks for archives had it.

**Cause.** [B52's fix](B52-visit-was-taken-for-an-archived-site.md) took any table with a reference to the sites for a child table.

**Fix.** It is Y96's: a whole and certain copy counts there too.

**Test.** `archive-that-names-a-successor-keeps-a-stale-copy`.

**Cost.** None.
