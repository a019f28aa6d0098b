# X7: a backup drive that gets the home's letter passes for it (open)

The tester of outside services, a model, showed it with `backup-drive-under-the-homes-letter-is-called-home.sh`. The backup stands at the home's own address, so [naming addresses](../named-home.md) can't help. To a laptop it is a restore that nobody has recovered yet.

[X7.patch](X7.patch) refuses a sync with a folder whose marker has another time than the home's record, until somebody runs `remote recover`. The script then passes. The patch is not applied, for these reasons:

- It also refuses the first syncs after each restore by `cp -r`. Many fault scripts need such a sync to bring their fault about. Of nine that were tried, all nine met the refusal and still passed, so they might have tested nothing. They must first restore with `cp -a`, and so must the Go tests and the page's.
- It lacks two parts. A push is not checked, and an upgrade must record the marker's time anew, or a home that was restored long ago would ask.
- Explorer, the Finder and `rsync -a` keep a file's time, so their copies would still pass.

Comparing the stored time of the last manifest that a laptop saw was not built. It tells nothing once anybody else has synced before the backup.
