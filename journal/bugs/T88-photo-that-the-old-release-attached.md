# T88: a photo that 0.5.0 had attached stopped every refresh

**Found by** the tester of the operator's tools, a model.

**How it showed.** The row waited after the upgrade, as in J21, and the file got nobody else's work.

**Cause.** 0.5.0 left no receipt for an attached photo.

**Fix.** In a file that 0.5.0 wrote last, a path counts as attached if a commit that took linked edits put that very file in that very cell. The same path in another row still waits.

**Test.** `photo-that-the-old-release-attached-stops-every-refresh`.

**Cost.** Until its first refresh, a file with a `FILE` column has those commits read. The photo must still lie beside it.
