# Format 5

A row now carries its ID, and merges go by that. A lander with 0.4.0 would drop the marks, or take them for damage. So format 5 shuts it out, in the way that [format 4](format-4.md) worked out: the first swap converts the manifest before any ticket is posted, and only a curator makes it.

## Raising the number was again not enough

Format 4 was the first with a stamp, so its code asked "is there one?" wherever it meant "is this new?".

| with only the number raised | what is done |
| --- | --- |
| The audit would make 0.4.0's merges again by the new rules, and accuse them, since they have a stamp | It compares numbers. A merge that comes out otherwise is excused if its stamp is below 5 and it builds on no higher one. Besides, a member must have signed it, or `main` must not yet have had a head with a higher stamp |
| Every laptop had noted that it saw the home "upgraded", which excuses a member who converts it | The note has another name in each format |
| The second commit of an old hold would be written again with the new stamp | It takes the stamp of the first |
| Packs of format 4 would be doubted for lacking a checksum, which they have | That test names format 4 |

Four other tests of the stamp do mean "format 4 or later", and stay as they were.

## Old commits

A commit of 0.4.0 that swaps two keys looks like two edits, since its rows have no marks. The prototype put a note on the wrong row that way. The merge therefore has one wary rule for old commits.

To test it, `testdata/faults/unmarked` has the real 0.4.0 shuffle sites in 19 ways, each against 5 edits of a colleague, in 95 pairs of tables. Sixteen scripts bring the two together: unsent, uncommitted, undone, queued, on a stick, split by 0.4.0, held by a rule, restored, half before and half after the upgrade, in an open review, or overruled by an answer.
The check knows each site by its name, and asks only that no value is on another site, and that nothing is lost without a conflict row. We first ran it with 0.4.0 on both sides, to see that it asks for nothing impossible. That passed nine of the first ten scripts, and put a note on the wrong row after an `undo`.

It found five faults in the first draft of the new merge, each a wrong value:

- A side's old moves were missed if only the other side had changed a definition.
- An `undo` of a commit that dropped a table and made it again lost the sign of that.
- A row that had moved with a mark was left out of a tangle, if its side also had old work.
- After an answer had overruled an old move, the row that won was left out of the next tangle.
- 0.4.0's `restore` records a row as new under both keys where it loses track of a move. Nothing tied the two.

## A hold that is written again

A restored host may get the first commit of a split back without the second, and then writes that again. It had to be the very same commit: we merged one that differed only in its message beside the true one, and an addition of 3 counted twice.

The second commit of an old hold recorded the moves that waited, as 0.4.0 worked them out. We could have kept that code for this alone, or guessed the moves from the commits' own records, with no way to check the guess.
Instead the count is made safe. The merge already counts an addition once if two splits held it, and now takes two second commits of one split for that too. A hold without moves still comes out byte for byte, which the released archives test.

## Costs

- Between 60 and 90 tables of those 95 pairs get a conflict row. With 0.4.0 throughout it was 53 and 69 in the two scripts where we noted it. That is the price of being wary, and it ends once everybody has fetched the last old commit.
- A merge that was really forged under format 4 is now listed, and no longer warned of, on a laptop that had not seen it.

## A crowd is upgraded

`.ci/upgrade 7b87ae2c 40` has 46 laptops sync at once in each of nine rounds, and upgrades a sixth of them in each of six. Pairs swap the keys of rows that the other edits.
At ed5bd97a all 414 visits and sightings were there once, and no note was on another row.

My first version also had all 46 write one cell. That left 67 branches to review, and each bulk answer settled only the next few, at 7 s an answer (C2).
The script gave up at its limit of 200 answers, after 25 minutes, so that run checked nothing. Now only the six write that cell.
