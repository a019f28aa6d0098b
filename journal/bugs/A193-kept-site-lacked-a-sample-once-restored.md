# A193: a kept site lacked a sample that had once been restored

- **Found by** the tester of the merge, a model.
- **How it showed.** Cy deleted her sample and reverted that. Its site's deletion was accepted, and later overruled. The sample stayed gone.
- **Cause.** An acceptance was taken to have removed only the children that no commit had ever deleted.
- **Fix.** A deletion that came before the acceptance, and was undone, no longer counts.
- **Tests.** `site-kept-after-an-accepted-deletion-lacks-a-sample-once-restored`.
- **Cost.** None was seen.
