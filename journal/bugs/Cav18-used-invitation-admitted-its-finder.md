# Cav18, V12 and V13: an invitation stayed unused until its owner's first work

- **Found by** the testers of the guards and of the page, both models.
- **How it showed.** Ana joined, and a finder of her file could still join and land work as Ana. Her own second laptop joined with no warning, and its work was then held.
- **Cause.** The row that lists a laptop went only with its first commit.
- **Fix.** `join` pushes the row to the home by itself, and so does a sync with no work if that is still due. A second `join` is then refused. Committing the row on the laptop's branch was rejected, since a key that can only read could then never sync.
- **V13.** After a join from a stick that is older than the invitation, each commit warned that it would be held. A laptop that knows no home can't tell that, so it no longer says so.
- **Tests.** `used-invitation-admits-its-finder`, `used-invitation-joins-a-second-laptop`, `join-from-an-older-stick-warns-falsely` and `TestASyncWithNoWorkUsesAnInvitationUp`.
- **Cost.** A join makes one more fetch and one push. A laptop that can only read tries that at each sync, and its invitation stays unused.
