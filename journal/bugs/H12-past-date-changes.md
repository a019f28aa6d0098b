# H12: a past date changed its answer (partly open)

- **Found by** the first pass of testing, a model.
- **How it showed.** After a restore, after a swap that arrived late, and with a slow clock on a folder.
- **Cause.** Work that was put back counted from then. And a landing's time is written before its swap, by the lander's reading of the clock.
- **Fix.** The first cause is mended. A laptop keeps the home's list of landings across a recovery, and its sync tells the new log of those that it lacks. A move passes on the old home's list, and voids the new host's own. A date is looked up in the list with those in their places.
- **Tests.** `restore-changes-past-dates` and `past-date-changes-after-restore` pass. `late-swap-changes-a-past-date` and `slow-clock-on-folder-changes-past-date` still fail.
- **Cost.** As for O8.

The second cause is open. Three cures were thought through, and none was built.

- Raising a landing's time to this laptop's last fetch keeps one laptop's answer, but then laptops disagree.
- Refusing every date after the newest landing is sound, but refuses yesterday in a quiet week.
- The manifest's own time on the host is the true one, and the next swap could record it. But a restore changes that time, and a folder's is set by the same slow clock.
