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

## The late asker

"No fix is possible" was wrong. The host's bytes are the same after a late swap, but the time at which it stored them is not. Each of the three ways in now has its own end.

- **`TABLETRAIL_DATE`** no longer dates a landing on a folder. It had served only tests, which now wait for real seconds, or set the folder's clock.
- **A share has a clock,** since its server dates each new file. A lander makes an empty one, and takes its time if that is over 2 s from its own. `TestNowGoesByTheFoldersClock` has a program whose clock is decades behind its file system's. No real share was tried.
- **A stalled swap is recorded.** Whoever reads a manifest that was stored 3 s or more after its record's time notes that span, and so does a lander whose own swap took as long. The next record carries it, and a date inside it is refused. `late-asker-after-a-late-swap` shows it.

A restored manifest was stored late too. So above 10 s the reader first checks that the home's marker is no copy, which costs one listing.
Correcting the landing's time was weighed against refusing. The lander and a reader see different ends of the stall, so they would have given different answers again. Two spans that both cover the truth can only differ in what they refuse.

Three cases have no witness, or lose it. A home on a drive has no clock but the laptop's. A host may date a file by when its upload began, and then only the lander knows of a stall, which it tells only if it swaps again. And the log that follows a move or a total loss gets the old landings without their stalls.

## One span for each landing

The rule is now the same for stalls and slow clocks. A landing has an earliest time and a latest, both in the log, and is never given for a date between them.

- **A drive** notes the latest time at which a laptop read it or landed there. A landing with an earlier time gets that as its latest. So nothing that lands after a reading is given for a time before it.
- **A new log** is told both times. Landings whose spans overlap go in the order of their commits. By time alone, a move put the work of a flat battery before all other work.
- **A lander whose swap was late** notes that on its disk, and tells the log as it tells of restated landings: at the end of that sync or push, or of its next.

The tests are `slow_clock.txt`, `TestLanderTellsOfItsLateSwap`, `stall-is-forgotten-by-a-new-log` and `stall-on-a-bucket-that-dates-by-the-start`. The two older scripts with a slow clock had stopped testing it, and now run a program that has one.
A fetch from a folder now makes an empty file, a late swap costs one more swap, and a date reads the whole list of landings.

These were weighed, and not built.

| option | why not |
| --- | --- |
| Times that never decrease along the log | A reading leaves nothing in the log, so a slow clock can be later than all of it and still earlier than the reading. One fast clock would also have every later date give old rows in silence. |
| Answer only for times before the log's last record, and have each sync add one | It is exact. But a clone, or a key that can only read, would be refused yesterday in every quiet week. |
| Confirm every landing by a second swap | It doubles the swaps of each lone sync, and a lid that is closed at `saved` would leave days refused. |
| Drop the laptop's memory of its answers | It would save about 80 lines, but nothing else guards the two cases below, or the time between a restore and the next sync. |

The price is that one clock which is far ahead has later work on that drive refused by date, where it used to be outvoted. The drive can't tell one fast clock from slow ones that follow it.

### What seemed beyond mending

In two cases the host's bytes and times are just those of a sync that was on time. One is a reading from a write-protected drive, followed by a slow clock. The other is a swap that stalls in mid-upload on a bucket that dates it by the start, before its laptop has told of that.
A new laptop must treat each as it treats the punctual sync, and so must answer. The earlier reader saw just what it sees in a quiet week, and so must answer too. Only the second option above ends both cases, by refusing ordinary work.

## Settled dates

That argument allowed only an answer or a refusal. It also missed two far likelier cases: a laptop that has not fetched since the date, and one that knows only a stick. Both answered in silence.

The second option is now built with a mark in place of its refusal. A date is settled once the branch's newest landing is later. A bucket's clock dates each further landing later still, and a drive gives a slow one a span, so two settled answers can't differ. Any other answer is given with a line that says that it is not settled. The rule needs no request, no record and no reader's clock.

The price is that line on a date after the newest work, also in a quiet week. Counting a drive's note of a reading as settling was weighed, and dropped: a swap on a share can stall after it has looked at that note.
A host that has lost work still gives what it has, until the work is put back. `unsettled_date.txt` and `stall-on-a-bucket-that-dates-by-the-start` are the tests.
