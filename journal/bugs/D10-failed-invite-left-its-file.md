# D10: an `invite` that failed had written its file

- **Found by** the tester who followed leads, a model.
- **How it showed.** On a full disk it replaced a good invitation with one that the survey did not list.
- **Cause.** The file was written before the commit was saved.
- **Fix.** It is written under another name, and renamed once the commit is saved.
- **Tests.** `failed-invite-leaves-its-file`.
- **Cost.** None.
