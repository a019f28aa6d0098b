# I31: one planted file stopped all merges on an encrypted host

It was a known issue, and the tester of outside services, a model, repeated it. Somebody with a bucket key and no host key stored a file that looked like a small sync. A lander queued it, and from then on nothing was merged.

The file named a host key that nobody has. That is never taken for damage, so each lander took it for its own trouble and stopped. It is now set aside, like any entry that one laptop can't read. The queue goes on, and a laptop that can read the entry sends it again, so sound work is not given up.

Syncs then say that the host has work which can't be read, and name the file, until somebody deletes it and runs `remote recover`. A MAC in each ticket's name would keep it out of the queue. That was not built, since the same key can spoil the manifest.

`planted-file-stops-every-sync.sh` shows it. It costs nothing.
