# H72: one laptop's large first sync has a colleague's refused

This bug was open in 0.4.0. It is a regression of H69's fix, which stays, since H69 lost saved work and this only refuses.

- **Found by** the tester of the fixes of sync, a model.
- **How it shows.** Ana's first sync with a new host uploads several packs of commits that Ben lacks, and is slow or is killed before its swap. Ben's sync there is refused: the host "has no manifest, but it has files that may hold saved work". It goes through once she has synced, or the host is emptied.
- **Cause.** `hasOnlyUnknownCommits` in internal/remote/lost_manifest.go takes each pack of a first sync to have the start of the history, or no commit. Packs are cut at 8 MiB, so a later one can have only commits that Ben lacks, as a pack of a lost log does.
- **Considered, and not built.** Judging the packs together, or excusing those that follow a full one, lets a laptop of the same survey start a new log over a lost one. Sending the commits last changes the order in packs, and they can still straddle a cut.
- **Likeliest cure.** Mark the packs of a first sync as such, which changes the format.
- **Test.** `hosts/large-first-sync-makes-a-colleagues-refused`, which is expected to fail.

## Since 0.5.0

It is mended. A new host gets its manifest before any pack, so a host with packs and no manifest is always refused.
