# O58: a full cache dropped a photo's last copy while the home's folder was empty

- **Found by** the tester of the fixes of the home and recovery, a model.
- **How it showed.** The home's folder was emptied. Ana opened a colleague's photo, which pushed her own out of the cache, and the recovery could not put it back.
- **Cause.** Only `files drop` asked whether the folder was empty. The cache went by noted losses, and an empty folder notes none.
- **Fix.** The cache asks too, before it drops anything.
- **Tests.** `full-cache-evicts-last-photo-of-emptied-folder`, also with `CASE=gc`.
- **Cost.** A full cache lists the home's folder, and passes its limit while that is empty. Not measured.
