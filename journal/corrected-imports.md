# What was corrected between an import and its commit

Somebody imports a list, puts a slip back or deletes a test row, and commits. The diff shows neither, so the next list can undo the correction unasked.

[0.6.0 worked it out afterwards](bugs/T146-T148-corrections-that-wrote-nothing.md), from hashes and checksums that one laptop kept. Seven bugs came of that. Four undid a correction (M225 to M228), since the note was on one laptop, and the next import from its path replaced it. Three asked needlessly (T170 to T172), since a checksum can't tell a correction from a second list or a discarded import.

## Options

| option | result |
| --- | --- |
| Keep better notes on the laptop | Not tried. No note there reaches a second laptop, and each earlier fix of this kind had made a narrower bug. |
| Make the import a commit of its own | Built on an early form of the last option: [corrected-imports-own-commit.patch](corrected-imports-own-commit.patch). It mended nine scripts and broke five. It also sent a phone number that had been replaced before the commit, and any correction may be such a scrub. |
| Have the commit name the corrected places, without their values | Chosen. All seven scripts pass, as do nine narrower stories. The first version added 407 lines and deleted 530. |

## The rule

The working set keeps each table as its imports alone have left it. At the commit, [`corrections.Find`](../internal/data/corrections/find.go) compares that with the table, and names each place that an import wrote and somebody then changed. A list asks before it changes such a place, until a later import has written there.

A dropped new row has no key in the history, and that key may be the secret. So it is named by an HMAC under a secret of the laptop. A plain hash was rejected, since a short key can be guessed.

## What the first version got wrong

These were found by reading it, and each now has a script.

- Another laptop's doubt about a dropped row ended with any later import that added rows, even one that had never been asked. The doubt about an old release's import ended with any import at all. Both now end only with a list that was given `--base now`, which the commit records.
- Only the last import of an old release was doubted. Now each is, unless it was committed just as it came, so a nightly list that nobody corrected goes on unasked.
- `undo` carried a commit's places back into the working set. A key that was replaced after that would have gone to the host among them. Such a key is now left out, and the record says that some places are not named.

## What is left

Two cases have no cure, and are in [the manual's limits](../docs/files.md#limits).

- Another laptop can't know a dropped row's key unless the commit gives it away. It asks once, about any new row (the rest of M228).
- Old commits name no cells, so after one question a slip can't be told from news (the rest of M227). The notes of 0.6.0 said more, but reading them would have kept 390 lines for one question.

The working set holds the imported rows until the commit, so values that were dropped stay on the laptop that long.
