# D9: a failed conversion was not told

- **Found by** the tester who followed others' leads, a model.
- **How it showed.** The host denied a curator's converting swap. Her sync said only "up to date", and upgraded members went on being refused.
- **Cause.** Once a laptop was up to date, its sync dropped every later error: that of the conversion, of sending lost work again, and of saving what it knew.
- **Fix.** The report carries them, and the sync prints them. The exit code stands, since the laptop's own work is saved.
- **Test.** `failed-upgrade-is-not-told`.
- **Cost.** None.
