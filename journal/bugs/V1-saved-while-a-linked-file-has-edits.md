# V1: the bar said Saved while a linked file had unsent edits

- **Found by** a tester of the page, a model.
- **How it showed.** A row was changed in a linked file. The bar stayed green, also after a sync that found the file locked or refused the edit.
- **Cause.** `Status.Safety` looked only at the database.
- **Fix.** A refresh notes how a file looks once it has no edit left. Any file that looks otherwise makes the work uncommitted. [The rule](../is-it-saved.md) has the options.
- **Tests.** `e2e/saved-means-saved.test.js` in a browser, and the property `TestWheneverTheBarIsGreenANewCloneHasEveryEdit`.
- **Cost.** A refresh that changed the file reads it once more. A file that was only touched is named until the next sync.
