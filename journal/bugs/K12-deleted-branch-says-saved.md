# K12: a sync of a deleted branch said `saved`, and could then fail

- **Found by** a later tester of the core, a model.
- **How it showed.** It printed "saved already", found the branch gone, and exited 6 when the link died.
- **Cause.** It went by the branches as last fetched.
- **Fix.** With nothing new on a branch other than `main`, it catches up before it says anything. A branch that is deleted in the very course of the sync is still sent again after `saved`.
- **Tests.** `sync-of-deleted-branch-says-saved-and-fails`.
- **Cost.** That `saved` comes after the download.

## Work that is set aside after `saved`

The tester of landing and format 4, a model, had such a sync end with "nothing was saved" and exit 5, though the work landed later. An entry that is set aside stays on the host, and the sync forgot that when it tried again.

It now downloads its own entry first. If that is whole, the work still counts as saved, and a second try that fails leaves the laptop only behind. Otherwise the sync exits 6, since its work may be on this laptop alone. `set-aside-sync-exits-5-and-lands` shows it. The cost is one download of the work, which was not timed.

## When sending again fails

A later tester, a model, showed two such cases.

If the branch was deleted, the host keeps its commits, so the work is saved whatever the second try does. That sync now exits 0, and says that it is behind. `sync-of-branch-deleted-after-saved-exits-6` shows it.

In the other, the host has lost the pack since `saved`, and the work can't be sent again. The tester asked for exit 0, but the laptop then knows that it may have the only copy, and a script might wipe it on that word. Exit 6 was no better: it says that no answer came, beside a line that says `saved`.
The sync now takes that word back in a sentence, and exits 8, which already meant a failure after the work was done. `set-aside-sync-says-saved-and-exits-6` asks for just that.
