# Late values are sealed by a merge, and one commit replaces those that had them

This ends Cav57, G161, G140, G141 and the rest of G130. A laptop committed a value, a curator had made its column private meanwhile, and the sync sent it in the clear. `late-value-is-uploaded-in-the-clear` showed it, and `copied-folder-sends-what-it-knows-to-be-private` showed it for a laptop that knew.

A commit's hash covers its values. So a sync can send that commit, send another in its place, or send nothing.

| option | result |
| --- | --- |
| Write each commit again with sealed cells, under the same definitions. | Built for 0.6.0, and [taken out](bugs/Cav57-late-values-sent-in-the-clear.md). It bred eight bugs, of two causes: sealed cells stood in plain columns, and no new commit named the old one. |
| Refuse, and say to `undo`. | That was 0.6.0, for a laptop that had heard. Its advice [lost work](bugs/G171-refusal-whose-advice-lost-work.md), so it was narrowed, and then leaked. |
| Replay each commit on top of `main`. | Not built. Each step may clash, so it needs a stored, half-done replay. |
| Merge `main`, and send one commit in place of the late ones. | Taken. The merge seals the cells as any merge does, and the new commit names the old ones. |

## Hearing of it in time

The manifest has a digest of the private columns, and the generation in which they last changed. A sync reads the manifest anyway, so an ordinary one makes no more requests. A push makes one more read. After each change to the private columns, and on a host of an earlier format, each laptop fetches before it saves.

The first trial had only the digest. That returns to its old value once the column is dropped or public again. A backup would then have sent its old commit without a fetch, over later corrections. `TestABackupKnowsItsReplacementOnceTheColumnIsPublicAgain` holds that. The generation alone can't be compared on a restored host, so both are kept.

## What is replaced

The trial replaced all that no remote's branch had. That folded in the commit which lists a new member's key, other people's work on a shared laptop, and a commit whose upload had begun. Now only the late commits and those that follow them are replaced, and only if all of them are on the laptop's list of unsent commits, are its user's own, and are no review or change to the members.

A copy of the folder used to empty that list. It now keeps it, marked as copied. A fetch tells the copy what the home has got since. Nothing tells it what a stick has, so a copy with a stick among its remotes replaces only what the original already has.

The replacement goes through the code of `undo`, and so inherits what that knows of imports and counts. That found a fault of `undo` itself: a correction between two imports passed for imported (`correction-between-sealed-imports-is-undone`).

## What can't be replaced

| work | option | result |
| --- | --- | --- |
| Its upload has begun (G141). | Replace it. | Not built. A ticket can be queued at any later time, so both commits could land. |
| | Send it unasked. | Not built. The value may never have reached the host, so that is the leak again. |
| It is on a stick. | Whoever carries it replaces it. | Not built. The crew's work would land under one name, and be judged as his. |
| | Each author replaces her own. | Not built. A crew's commits rest on each other, so nobody could go first. |
| Either | Refuse, until somebody gives `--send-plain`. | Taken. Later work that has not left is still sealed. |

The cost is that a crew which shared late values by stick saves nothing at the home until one of them has answered.

## A private column that was dropped

At first only the columns of `main`'s head counted. So a value for a column that was made private and then dropped went to review in the clear, and so did its download. Now a column that `main` lacks is looked for in the commits that the writer had not heard of. If one of those has it as a private one, the value is late, and the merge asks the writer.

If one sync both made the column private and dropped it, the digest never changed, and a laptop that had not fetched still sent its values. So a swap also renews the generation if any commit that it lands has a private column which the new head lacks. Stale work from before a drop does that too, and costs each laptop one early fetch.

She may keep the column where the sealing had changed no row. It would then be plain in the replacement, which follows the drop and so is not late. So the replacement is refused until she has made it private or dropped it. Sealing it for her was not built, since a curator must accept the column anyway.

## Landing once

A replacement sets the counts that were added to, as a commit after `undo` does. So it clashes with any addition that crosses it. Keeping the additions would spare those questions, but a copy of the folder may have sent the old commit, and then both would add.

The trial moved a backup to the home's head, and made its later changes again without their records. By reading, an addition of 20 there and an equal one at the home would have passed as the same edit, and a `pull` before the sync would have made the old changes again. Now every merge by hand first gives the side with the replacement a merge that names the old commit and changes nothing. The old commit is then a base of the ordinary merge, which adds both. `TestABackupBringsOnlyItsLaterWork` holds both cases. Only a commit's own author can name it so.

A merge can't leave out part of a side branch. So late work that `main` has too must be synced there first, and of two side branches that share it, the second must merge the first.

## How it was tried

Each step is one durable save: the fetch, the merge, its answers, its commit and the replacement. `TestLateWorkLandsOnceFromEveryStep` starts from before the first, and from each of the next four states, with a backup taken there.

A throwaway program played random histories on real processes: two members with up to three copies of their folders, two columns made private at random times, syncs killed at random moments, and deletions by the office. Each addition was another power of two, so a lost or doubled one shows. Of 220 histories, 218 were right and leaked nothing. Two brought a deleted row back, and none had a wrong count.

The one that was traced to its end had two copies of a folder each replace one commit. One sync was killed just after that, and sent its replacement only after the office had deleted a row of the other's. That case had been foreseen, and wrongly judged too rare to mend. Now a laptop with an unsent replacement fetches first, and keeps the old commit from cleanup. If the home has another replacement, both sides get the merge that names the old commit. `TestTheSecondOfTwoReplacementsUndoesNoCorrection` holds that, and 120 further histories with more deletions were all right. The kills are by the clock, so no history can be played again exactly.

## What is left

- A sync that has read the manifest just before the change lands still sends its values.
- One copy of a folder may give a commit to a stick while another replaces it. If somebody then sends the old one with `--send-plain`, its edits are made again, even in a cell that has been put back meanwhile. Its counts clash. This was read, and not run. A commit that is made again after `undo` has the same limit.
- The replacement has one date and no notes of its merge. So an answer in that merge shows as an edit.
- A sync that is killed while its own merge is open leaves that for a person to finish. Nothing is lost or sent.
