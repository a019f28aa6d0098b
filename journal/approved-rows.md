# Approved rows

## The problem

In a trial of a survey's roll-out, a volunteer zeroed 406 approved counts, deleted 9 approved visits and approved others. All of it landed. `locked` knew only whole tables, and volunteers must write to those very tables.

The older rules read a backlog's own change and nothing else. That can't do here, since whether a row is approved is a fact about the shared branch.

## Options

| option | verdict |
| --- | --- |
| Refuse the edit on the laptop | Not built. A laptop that is offline hasn't heard of the approval, and a real correction should reach a curator. |
| Look each of the backlog's keys up on the shared branch | Not built. The branch may have renumbered the row, rebuilt its table, or added an approved child that would follow the volunteer's new key. The rule would need a second copy of the merge's reasoning, and each slip in that lets a change through. |
| Have the merge make a conflict row | Not built. Pulls, reverts and imports use the same merge, and no rule applies to those. |
| Keep an index of the frozen rows | Not built. One approval would cost all that is under it. Going up from a changed row costs a lookup for each parent. |
| Merge on trial, and compare the shared tables before and after | Kept. |

The kept design asks one question: does this merge change a frozen row? Counts, cascades, reverts and renames need no case of their own.
Its one hard step is the way back, from a shared row to the backlog's change that must wait. That goes by the row's ID, then by its key, then by the parents that it followed. Failing those it holds the table, and then the sync.
The part that is to land is judged again, so a mistake on the way back can only hold too much.

Smaller choices, each for holding when in doubt:

- A row that is not there counts as having a locked column's default. Otherwise deleting a visit and entering it again would take its approval away.
- A condition that fails on a row freezes it, and one that has lost its column freezes the table.
- `verify --merges` goes the other way, since it accuses somebody. It passes over a move in which a curator wrote to a linked table, as she may have freed a row for a while.

## Costs

The machine had 32 cores and a load of 150 to 250, and each figure is from one run.

`go test ./internal/data/rules/fence -bench Batch` judges and merges 100 syncs of 31 rows, none of which waits. This was before the two shortcuts below.

| counts in the table | without the rules | with both |
| --- | --- | --- |
| 10,000 | 84 ms, 124,000 allocations | 250 ms, 309,000 |
| 1,000,000 | 82 ms, 125,000 | 277 ms, 318,000 |

So the table's size doesn't matter, but a lander's merging takes three times as long. The trial merge itself is only a fifth of that in a profile, so it is not kept for the real one. A sync that touches no linked table is not tried.

Here a volunteer zeroes 1,000,000 counts, half of them approved. The figures are seconds of CPU.

| | `status` | `commit` | `sync` |
| --- | --- | --- | --- |
| no rule, and all lands | 0.6 | 0.7 | 1.0 |
| first version | 7.4 | 8.1 | 31.0 |
| with the shortcuts | 2.0 | 2.3 | 18.4 |

The shortcuts pair rows in key order before any map is made, and reuse the last row's answer about its parents. Rows are also decoded into the same memory, and `status` skips the way back. These were not timed apart.

## Wrong guesses

- The lane for large entries took a verdict to stand while the rules stayed the same. An approval changes no rule, so each round now asks again.
- A condition was taken to need only its columns renamed. `visits.approved` names the table too, and stopped compiling after a rename, which froze every row. The qualifier is now dropped when the rule is read.
- A parent was looked up under its shared key alone. But a curator's new key for it can come in the same backlog as a volunteer's new child.
- In a sync with a curator's commits, a member was taken to answer only for the tables that she wrote. But a clean merge has an approved visit follow her new key for its site. She now answers for the tables below hers too.
- A lost `main` was taken to need no second verdict while the rules were the same. It now waits if it changes frozen rows that were free where it parted.
- A lock on a dropped column was taken to be harmless. But renaming a column, copying it and dropping it is how people change its type, and the copy was unguarded. Following the copy would be a guess, so that commit is refused until the rule is changed.

## A merge that drops what a rule names

A curator's laptop that had not heard of a rule could replace its table by a copy, and the rule then guarded nothing. Now the table of a lost column is locked whole. If the table is lost, so is every table that is newer than the rule. That lasts until the rule is set again, and the reason of each hold says so.

Holding the sync that drops it was weighed, but the rule may be the one that comes second. Locking all tables would stop work that has nothing to do with it. A copy into a table that the rule's author already had stays free.

## An approval of rows that have changed

An edit may land between a curator's look at a visit and her approval. Her sync now names the tables and the diff, by asking the fence what the merge did to her own tables.

Making the approval wait would be stronger, and was not built. A lander would have to build her tables and compare all that landed since, and trace each row up to its approval. The visit would also stay open to everybody while it waited. So the approval still lands, and she is not told if another laptop carries it home, or if her sync leaves her behind.
