# Making the checks strict again

Several checks had been loosened after they failed, and the model of the merge took the product's rules for the truth. A model that did not change the merge tightened them, so the expected results are model-labelled.
All runs were on 32 cores that others shared, at a load of 60 to 140.

## What had been loosened

| check | now | what is still excused |
| --- | --- | --- |
| A short storm could refuse every date. | Each refusal needs a call that lasted for the whole stall, or a commit that no read saw before its end. That alone passed a planted program that called every landing four seconds late, since some call always runs that long. So all stalls but the worst must also hide fewer than half of the dates. | One long stall may hide most of a short storm. |
| The ledger believed the program that a base was ours. | It works out for itself whether a merge would change an earlier answer in that very cell. A sum stands only if the conflict row showed the ledger's own sum. | |
| The model excused I11. | No answer for an orphan may drop the constraint. | |
| The simulation allowed G60's wait. | Somebody else must have merged, by name or with an answer, a commit whose own author has it in a sync that waits whole. | G60, which `merge-of-side-branch-waits-beside-a-colleagues` always shows |
| The storm with drops lost its rejections. | It has them again. A storm with rejections adds no columns, so the one without stays too. | |
| The upgrade's crowd left the shared cell alone. | Everybody writes it. | A crowd of 6 passes. One of 12 gives up after 200 answers, by A26. CI has no crowd. |

A long storm also upgrades from 0.5.0. Its first run found A27.

## The model's new demands

These are the failures with the product code of edda767b, from seed 1 on. Each sweep is `lab model sweep --about NAME`.

| demand | bugs | sweep | stories that fail |
| --- | --- | --- | --- |
| A row that two people typed stays until somebody who had both typings removes it. | A3, A4 | `births` | 5 of 200 |
| A revert takes back no equal work of another commit. | A3, A14 | `births`, `repeats` | 2 of 200, and 9 of 200 |
| Equal additions to an `INTEGER`, and equal new counts, each count. | A8, A9 | `sums` | 86 of 200 |
| An answer to a tangle leaves alone a row that nobody's work tied to it. | Y14 | `queries` | 23 of 200 |
| A kept parent gets back the children that its foreign key took, or made somebody delete. | A1, A5 | `queries`, and a plain sweep | 9 of 200, and 2 of 400 |
| An overruled deletion gives back the values that it ended. This came with [the fix](what-comes-back.md). | A1, A2 | a plain sweep | 3 of 400 |

The plan was a fact for each birth in the model itself. But a row's name is one of its cells there, so two equal rows have one name, and both may rightly stay. The equal rows therefore have a table of their own, with a short rule, in `play/entries.go`.
It has no children, so nothing checks yet where the children of a joined row go.

One demand came later: a child that had to be deleted by hand waits with its parent. It found A28, in seed 355 of `--about actions,collations,pairs`.

The model still reads no authors or news, and never demands that a bystander's row lands beside a hold.

## Where a check was wrong

- The demand that a deletion gives all back failed three right stories. In two, the author had deleted the row a second time, when it no longer had the value. In the third, it wanted two names for one table.
- Since G120's fix, a member's merge of a side branch makes a curator's commits there hers. The ledger called that hold needless, in 20 of the simulation's 2,000 seeds. It now demands the hold.
- Since an invitation's endpoint wins over the environment, the invited laptops of a storm all used the curator's link. The storm now takes the endpoint out of its invitations.

## Runs

The product changed between these, as other fixes landed.

| step | results |
| --- | --- |
| `.ci/promises`, 14 times | Nine passed. One failed by B13, and four by the invitations' endpoint. None failed on a date or by the ledger's stricter rule. Only the last two had the bound on stalls. |
| The simulation's 2,000 seeds, twice | The first had the 20 failures above. The second passed. |
| The sweeps of `.ci/merge-model`, once whole and once in part | One failure, which was A28. |
| Its `exhaust`, once to the end | One of 26,669 stories failed, which was A29. |
| 1,000 seeds of the four new sweeps | Two failed, both by the wrong demand above. |
| The long storm with rejections and drops, once | It passed. |
