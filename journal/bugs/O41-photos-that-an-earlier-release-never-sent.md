# O41 and O42: photos that 0.3.0 never sent were dropped after the upgrade

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The sync after the upgrade sent neither a photo whose cell had since been replaced (O41), nor one in a `TEXT` column (O42). `gc` and `files drop` then removed the only copy.
- **Cause.** The search for such files read only `FILE` columns, and only commits whose tables were built. A sync searched only the commits that it sent.
- **Fix.** The deep search reads what each commit stores, in every column, and builds no tables. `files drop` makes it, and so do syncs and cleanups until one sync has.
- **Tests.** `earlier-photo-that-old-release-never-sent-is-dropped`, `photo-in-old-releases-text-column-is-dropped`.
- **Cost.** That search reads the whole history, if the laptop has a file without a debt that the home is not known to have. Not measured.
