# Q50: a past date on a side branch had work that landed later

- **Found by** the tester of the clients, a model.
- **How it showed.** `--at DATE` had a row that was committed before that date and synced after it.
- **Cause.** Below a branch's first landing, commit times were used, and main's landings were never read.
- **Fix.** There the past is main's, less the commits that the branch lacks. A branch that has never landed, or a tag, goes by commit times only back to a commit at which main stood. A refusal would be simpler, but asking for an old date on a new branch is ordinary work.
- **Tests.** `date-on-a-side-branch-has-work-that-landed-later`.
- **Cost.** Such a date reads all of main's landings. A laptop that remembers an earlier, wrong answer refuses that date, and names both commits.
