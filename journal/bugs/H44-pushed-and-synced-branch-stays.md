# H44: a branch that was pushed to a stick and then synced there was not taken home

- **Found by** the tester of the core, a model.
- **How it showed.** The sync said that it was saved on the stick, and nobody carried it.
- **Cause.** A push of a side branch records no tip, and a sync with nothing to send made no record.
- **Fix.** Such a sync records its tip, unless the carrier or the home is known to have it.
- **Tests.** `pushed-and-synced-branch-stays-on-stick`.
- **Cost.** One swap.
