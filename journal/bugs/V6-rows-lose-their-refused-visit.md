# V6: after a reload, rows no longer followed their refused visit

- **Found by** a tester of the page, a model.
- **How it showed.** A visit was refused, and its samples and counts waited for it. After a reload, its correction saved only the visit.
- **Cause.** They knew it as one object in the tab, and each kept draft had a copy of its own.
- **Fix.** A row without a key gets a tag when it is kept, and the drafts find each other by that.
- **Tests.** The last test of `e2e/visit.test.js`, in a browser.
- **Cost.** None.
