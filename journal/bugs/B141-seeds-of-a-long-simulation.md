# B141 to B147: the other seeds of a long simulation (open)

A long run on 0c03aecb failed on these seeds. A developer, a model, read each trace, so the verdicts are model-labelled. None shows a lost or wrong value.
`lab simulate show --first SEED` plays one. Those marked "0.6.0" fail on that release too, and the others only on 0c03aecb, since schedules have shifted.

## In the product

**B141: a curator is asked about another curator's row** (930019958 and 930019748, 0.6.0; `merge-asks-about-a-curators-row-beside-a-held-one`).
Names are proved, and she has fetched main but not merged it. She merges a branch that contains it. A lander's merge counts as landed only if main has it, and a review on main is given no fetched head to look in.
So a member's held row and its hold both count as writes to the table, and a curator's row there is then a breach. `ours` turns that row down. A cure would give `conflict.Merge` the fetched head, which also changes whose names pass.

**B142: needless questions where a base is unknown** (930015474, 0.6.0; 930010019 and 930014460; `review-of-branches-that-share-work-waits`).
In the first, a review turns one branch down whole, and then takes another that shares its commits. It asks about the shared rows, and the finished review waits with one clash, though main has not moved. The script shows that, where a cell that both branches decided about is the one held.
In the second, a row that was turned down is asked about again. In the third, a rule's conflict row says that a branch drops a table which it never had. These may have more than one cause.

**B143: a large pack is downloaded twice** (930011545). Two packs of 8 MB had been uploaded in pieces by syncs that were cut short. A laptop on a slow link read each twice, and took 21 minutes. See [B143](B143-large-change-is-downloaded-twice.md).

## In the checker

The product seems to follow the manual here. The ledger [now follows it](../suspects.md) for B144 and B145, and the audit tells authors by address, which was part of B146.

**B144** (930000232, 0.6.0). A curator merges a member's locked row into a side branch, and the ledger takes that for her consent. The product asks when the branch is merged into main.

**B145** (930008811 and 930015993). `most-rows` holds two deletions together, and a curator decides about the larger one elsewhere. The product keeps the smaller one waiting, and the ledger sees no rule that holds it.

**B146** (930015999, 930003207 and 930005508). A member's sync waits whole, since it overwrites or merges work that is in a curator's waiting sync. The audit doesn't allow for these cases.
The last two probably arise because the simulation's curators share one address, by which the product goes, while the audit goes by name. 930003207 is then G60.

**B147** (930012567, with the fix of B82). A branch brings back deleted rows, and deletes others. The curator turns the deletions down, and the rows that came back go with them, as new rows do. The conflict row counts ten new rows that go too. The ledger doesn't take a row that came back for a new one.
