# O15: a recovery made a stick the home

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A stick at the home's path was given the home's identity, and its unjudged work was put back as judged.
- **Cause.** Any host that shared a commit could be recovered.
- **Fix.** A recovery refuses a manifest of another of the survey's hosts, if that would change a role. The sync says what is wrong, and advises no recovery.
- **Tests.** `recover-makes-a-stick-the-home`.
- **Cost.** None.

## A second look

The tester of the fixes of moves and recovery, a model, found this. After a refused move, the drive was called the home when it was mounted at the home's path, since it had been given the home's identity. The check for diverged branches now comes before that. The identity is also marked as borrowed, and a borrowed one never makes a home. `drive-of-failed-move-is-called-home` shows it.
