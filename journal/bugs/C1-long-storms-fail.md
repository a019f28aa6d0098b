# C1. Long storms fail by the check's own mistakes

This is open. Only the first of its five cases was changed, and no long storm was run afterwards.

**Found by** the first pass of testing, a model.

**Changed.** The storm's people took any conflict row without a place for a rule's, and tried it 20 times. They now answer a `cell` conflict in `trail_keys`, keeping the side that has a value.
Any other such row, as for a tangle, fails the storm at once and is named: no storm changes a key, so it is the product's fault. The three short storms pass.

**Not tried.** The ledger knows no `trail_keys`. It takes a rejection for a decision about a cell's old writes, and misses that a curator had answered a row for another source.
`judge/saved.go` mixes an older head with a newer list of branches. Each cure would excuse more, and I had no failing record to hold it against.
