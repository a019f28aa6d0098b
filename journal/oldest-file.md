# A false "saved" after the home has lost files

## Packs that are gone

A laptop that is up to date reads only the manifest. With every pack deleted and the manifest left, twenty syncs said `saved`, while no clone worked. A check may not add a round trip, since `saved` takes only a few, and a national storm allows a laptop about 30 reads.

| option | verdict |
| --- | --- |
| Check a file that the manifest's tail names | Those are the newest. A lifecycle rule takes the oldest, and after a wipe the next sync's own pack would pass. |
| Check the first index file | It is written again at each new level, so it can be much younger than the first pack. |
| Walk down the index to the first pack | Up to four requests, one after another. |
| Check a file at random | A loss shows late, and on one laptop but not the next. |
| The manifest names its oldest file | Taken. It costs about 40 bytes, and is chosen again after each rewrite of the log. |

With 0.5 s added to each request, a one-row sync was saved in 1.06 and 1.07 s with 5 requests on 0.6.0, and in 1.12 and 1.14 s with 6 now, on a busy machine. One with a pack took 1.62 and 1.58 s.

The laptop remembers the name, so a read of one byte goes out with the read of the manifest, and a refusal comes before anything is sent. If the name has changed, as it does once after a rewrite of the log, that sync takes one more round trip. If that read stalls, a listing answers.

The first version listed the file, let the upload go ahead, and had `saved` wait for the answer. Both were wrong. Where a listing takes 1.5 s, a simulated storm's p99 rose from 4.85 s to 6.25 s. And a laptop that slept in that wait, while the host was restored, then said `saved` of a swap that was gone.

A miss is believed only if the file is missed again, and a manifest that is read after that still names it. Cleanup deletes nothing that is named, so it can't raise an alarm. A look that fails for another reason doesn't hold up `saved`.

The laptop notes the missing name. Without that, the next `fetch` found the log unchanged and ended the warning in `status`.

One file can't speak for a loss in the middle of the log. `verify --remote` finds that. Tests that hid a host's only pack, to keep a laptop from catching up, now hide a later one.

### What a later reading of the code found

| fault | what it did | cure |
| --- | --- | --- |
| The oldest file may be in slices, as a first push on a slow link is. | Its read then failed, and a listing followed, before every upload of every laptop. | The laptop remembers the name of a slice. |
| A client kept its first answer for good. | Its second push did not notice that the file had gone meanwhile. | Each sync or push asks anew. |
| A stalled read was replaced by ending every look that was under way. | A look that had already gone on to list started again. | A look is one task, and only its read is ended. |

The look is still the one early request that is not made twice, so its failure costs one sync in fifty a round trip.

## The same word by stick

Ben's work went by stick to Ana, and to the home. The home was emptied, and Ana's sync found that. She still told the stick of the `main` that she had last seen, and Ben read "Saved".

Keeping quiet would mend only that order. If the stick was told before the loss, its copy stays. Deleting the copy is no good either, since a crew puts a lost `main` back from it, and any laptop with an older sight would write it again.

So a carrier has a word beside the copy: a rank, and whether the home has lost work. A laptop that knows of a loss gives it a rank above any that it knows, and at least the Unix time. Only a laptop that has that word ends it, one rank higher, by a whole sync with the home. So a laptop that has heard nothing can't end it, and a wrong clock can't either. With two sticks, the end of one's loss could outrank the other's, whose work was not back yet. So a laptop that meets an earlier loss beside a `main` that it has not known at the home begins that loss anew. A home's empty folder counts as a loss, though its drive may only be absent: the crew then sees what its finder sees.

## Two smaller false reports

- A lander whose landing failed reported the head at which it had first been up to date, 32 to 55 commits behind in one run. Only a landing that ended well moved the branch once more. Now every ending does, unless the host has lost changes. A sync that was stopped gets 2 s for that.
- A curator's sync that ran out of time while it asked whether a new host key was due exited 1, and not 5. Six calls each worded that error, and a seventh didn't. `syncing.Sync` now does it once, for every failure before the work is saved.
