# O40: `files drop` removed a photo's last copy after the home's folder was emptied

- **Found by** a developer, a model, from a tester's hint.
- **How it showed.** `remote home origin` worked on the empty folder, `files drop` emptied the cache, and a recovery then called the photo lost.
- **Cause.** An empty folder counts as an unplugged drive, so no command notes a loss.
- **Fix.** `files drop` looks at the home's folder, and refuses while that is there and empty.
- **Tests.** `naming-emptied-folder-lets-photo-go`.
- **Cost.** It is also refused while a drive is unplugged, if the host is the very folder on which that drive is mounted.
