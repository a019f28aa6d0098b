# V2: a restart forgot that the host was empty

- **Found by** a tester of the page, a model.
- **How it showed.** A sync found the host's folder empty, and the bar said Unknown. After a restart it said Saved, and `status` never knew. An emptied stick went on counting as having the work.
- **Cause.** Only the page's process remembered it, and only for the home.
- **Fix.** Dialling a folder that has become empty stores that with the remote, until it answers again. `Status.Safety` reads it, and an emptied carrier has none of the commits.
- **Tests.** `e2e/saved-means-saved.test.js` in a browser, and the property `TestWheneverTheBarIsGreenANewCloneHasEveryEdit`.
- **Cost.** A drive that was merely unplugged, and left an empty folder, is in doubt until the next sync with it.
