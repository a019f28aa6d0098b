# H48: a photo was not sent after a restore, since a stick had a receipt for it

- **Found by** the tester of the core, a model.
- **How it showed.** Ana had joined from a stick, which told her that the home had her photo. The home was restored from an older backup. Her first sync with it said `saved`, and sent no photo.
- **Cause.** The search for files that the home lacks ran before the sync, when the laptop had only receipts to go by.
- **Fix.** The sync in which such a laptop first reaches the home searches again once it has the home's own list, and says `saved` only after that.
- **Test.** `photo-with-receipt-is-not-sent-after-restore`.
- **Cost.** That one sync says `saved` later, if the laptop has any file. Not measured.
- **Left.** A first `push` doesn't search again, and the photo then goes with the next sync.
