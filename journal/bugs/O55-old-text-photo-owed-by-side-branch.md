# O55: a photo from 0.3.0 stayed unsent, since a side branch had it first

- **Found by** the tester of the fixes of the guards, a model.
- **How it showed.** It was in a `TEXT` column on a local branch, and later on `main`. After the upgrade no sync sent it.
- **Cause.** The search of the history gave a file one debt, for the first commit that named it.
- **Fix.** Each commit that names it gets a debt.
- **Tests.** `old-text-photo-is-owed-by-a-side-branch-alone`.
- **Cost.** That search reads to the end of the history. It was not timed.
