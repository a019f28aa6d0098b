# Format 4

Any laptop may be the lander. A laptop with 0.3.0 would thus go on making wrong merges of everybody's work, however many others had the mended rules. Format 4 shuts it out. No layout changes, but for one field in each commit.

## Raising the number was not enough

| what went wrong with only the number raised | what is done |
| --- | --- |
| A new laptop posted a ticket. An old lander queued it, the sync said `saved`, and the lander set it aside as too new | A sync converts the manifest, by an empty swap, before it posts a ticket. That swap also drops the old lander's name |
| Any member converted the home, since a marked home counted as upgraded and every home of format 3 is marked | The laptop notes on which remotes it has seen format 4. Only that excuses a member, as after a restore of an older backup |
| The audit makes landers' merges again, and called honest old ones forged | Every new commit has field 40, which names its rules |

## Which old merges are excused

A forger can leave the stamp out too. So a merge or a split that comes out otherwise is excused only if it has no stamp and builds on no commit that has one. Besides, a member must have signed it, or it must have come to `main` before any stamped head did.
We stamp every commit, and not only merges, because then one look at the parents tells that a forger's unstamped merge is new. `verify --merges` lists what it excuses.

We thought of recording the head of `main` in the manifest at the conversion. But the audit reads only the laptop, and a restore or a move would have had to carry that record.

`data/value/coerce.go` and `data/table/convert.go` are frozen. Catching up converts rows again and checks the hash, so a stricter rule there would make sound surveys look damaged.

## Costs

- Each commit has 5 more bytes before packing. Converting takes one more swap. Neither was timed.
- A merge that was really forged under format 3 is now listed, and no longer warned of, on a laptop that had not seen it.
- Merges that old programs made on sticks land as they are, and an open merge of one branch keeps its tables. The guide advises finishing or aborting it first.
- An old merge on a stick that no member signed waits for a curator if it comes out otherwise today.

## Tests

`.ci/upgrade` now also starts from 62ddca3f, with names proved, and converts the host while the other laptops sync. `upgrades/old-lander-is-given-no-new-work` and `upgrades/old-merge-is-not-called-forged` show the first and last rows above,
and `TestAFalseMergeIsFoundThoughItClaimsEarlierRules` the limit of the excuse.
