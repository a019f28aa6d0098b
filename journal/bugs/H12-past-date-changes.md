# H12: a past date changed its answer

- **Found by** the first pass of testing, a model.
- **How it showed.** After a restore, after a swap that arrived late, and with a slow clock on a folder.
- **Cause.** Work that was put back counted from then. And a landing's time is written before its swap, by the lander's reading of the clock.
- **Fix.** The first cause is mended. A laptop keeps the home's list of landings across a recovery, and its sync tells the new log of those that it lacks. A move passes on the old home's list, and voids the new host's own. A date is looked up in the list with those in their places.
- **Tests.** `restore-changes-past-dates` and `past-date-changes-after-restore` pass.
- **Cost.** As for O8.

## The second cause

A laptop now notes when it last read the home to its end, and keeps its last 256 answers for dates before that. If the log later gives another commit for one, the laptop refuses that date and names both. The tests are `late-swap-changes-a-past-date` and `slow-clock-on-folder-changes-past-date`. It costs a small write in each fetch, and for each new date.

A laptop that first asks afterwards goes by the log, and so differs from that earlier answer. No fix is possible for this on a plain bucket. The earlier reader wrote nothing there, and may have a key that can't. So the host's bytes are the same as if the work had truly landed at the time that it bears, before anybody looked.

These cures were weighed too.

- Raising a landing's time to this laptop's last fetch keeps one laptop's answer, but then laptops disagree.
- Refusing every date after the newest landing is sound, but refuses yesterday in a quiet week.
- The manifest's own time on the host is the true one, and the next swap could record it. But a restore changes that time, and a folder's is set by the same slow clock.

`late-asker-gets-another-answer-for-a-past-date` shows what is left, and is expected to fail.
