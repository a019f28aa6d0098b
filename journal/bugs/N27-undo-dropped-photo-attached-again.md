# N27: a photo that was attached again was dropped after an unrelated `undo`

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** The sync sent nothing, and `files drop` removed the only copy.
- **Cause.** The debt was tied to the branch's head, which `undo` removed.
- **Fix.** It is tied to the last shared commit if that names the file, and otherwise to the earliest later one that does.
- **Tests.** `undo-drops-photo-attached-again`.
- **Cost.** While a laptop has a file that is neither owed nor at home, each sync also compares its unshared commits. Not measured.
