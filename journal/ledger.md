# One ledger for both checks

This replaces "The graph is the oracle" in promise-check.md, "The tables tell their own story" in simulation.md, and the last section of held-rows.md.

## Problem

At e862b83 the long outside check failed whenever two curators settled one cell at once. The program held the second curator's row, and the judge expected it to land.
Teaching the judge that one case would have hidden a worse one: a curator who keeps ours changes no value, so nothing was held, and the decision was lost.
The judge's curators always typed a new value, so it could never see that.

The simulation had the opposite fault. It read the held rows from the split's own record, so it could not see a needless hold, and it let anything pass whose base was unknown.
Neither played a merge of two shared branches, a carrier, a rule or a rejection.

## The old rule and the new

| | at e862b83 | now |
| --- | --- | --- |
| what a curator answers | a new value | ours, theirs, a value or `add`, and either side of a rule |
| two decisions of one cell | clash as any two writes do, so only if their values are new | clash unless the sides agree, even if one of them changed nothing |
| the second curator's sync | must be split, with the decided row put back | must not be split: no decided row, and none with an unknown base, is ever put back |
| a sync that waits whole | never, under `hold rows` | on `main` at home only if a row that may wait is decided or has an unknown base; elsewhere only for a clash or a rule |
| which rows a split holds | exactly those with two last writers | all that must clash, and none that can't; read from its tables, not its record |
| what `main` has | is the sum of its ancestors | is also never taken back, but by an answer to a conflict row |

The new rule refuses every record that the old one refused for a lost or wrong value. It differs in two ways that let something pass, and each is narrow:

- A sync may wait whole, for the causes above. The old judge demanded the split that loses decisions.
- Such a sync may move its laptop to `main`, if that laptop had made nothing but merges. Its commits must still be on the review branch in every later fetch.

## Options

| option | why not, or why |
| --- | --- |
| add the case of two curators to each check | The two would go on knowing different things, and neither could express a rejection |
| port the three-way merge of one cell, with its virtual bases | Exact and short, but it is the product's algorithm again, so a wrong design passes. It would also fail each time that a clash is made wider |
| check each merge against its observed parents alone | Needs the tables of every commit, which the outside check can't afford, and can't say that a hold was needless |
| **follow each cell's writes, and which of them are left out** | Chosen. One mechanism covers holds, decisions, rejections and rules, and it needs only the graph |

A hold leaves writes out, and the commit that waits brings them back. Taking a side leaves out the other side's writes, and a rejection does that in every cell.
The value is what remains, less what a later write had seen.

## Three answers, not two

The first plan was to predict each clash exactly. That can't be done from the history alone. If Ines and Tom both keep `ann` and Eve then edits Ines's version, a three-way merge clashes or not
by whether the two decisions had been merged first. Both are safe. So a cell must clash, must never, or may. Where it may, the value is still fixed if nobody is asked.

"Never" is kept as wide as the program allows, since a wide "may" would hide needless holds.

The program asks more widely where histories are tangled, and the ledger allows it that in these cases alone:

| a cell may also clash if | example |
| --- | --- |
| its base is unknown | Both laptops have merged two versions that clash there. |
| a merge by hand, or a review, brings a hold | Lou merges `main` into `lab`, which has a row that `main` holds back. He is asked if `lab` has changed that row since. If not, it leaves `lab` too, until a review takes it. |
| one side went on with a held row before it heard of the hold | Ben adds to a count in his held row, and that meets the commit which writes the row again. |
| a rejection meets a side that has part of the rejected work | Ines rejects Ben's week, of which `lab` has Monday. Every row of that week may be asked about. |
| an acceptance meets a decision in the same table | Tom accepts a branch's new species, while Ines settles a clash over another. |

## Wrong guesses

Each showed as a false alarm in the simulation, within a few hundred seeds.

- **A decision outweighs any split that it hasn't seen.** Not if the side that it took was only holding that write, which also waits on a second review branch. Those sightings must still arrive.
- **So writing rows again outweighs a decision.** Not if the decision had the write in effect and chose against it. The ledger now tells those two apart.
- **A tip that was synced to a stick is somebody's work.** It may be a lander's merge, which nobody needs to carry.
- **Only the cells that a backlog writes can make it wait.** A rejection on `main` disputes cells that the other curator merged cleanly.
- **With an unknown base, a side that did nothing never clashes.** It does if the other side's value differs, since nobody can tell which of them changed it.
- **Two decisions differ if the last on each side do.** Not if one side had made the other's decision too, and then went on.
- **The curator's answers tell whether a branch was dropped whole.** The warning in a conflict row comes and goes with earlier answers. The graph now says so, and the ledger only demands that there was a warning.
- **Rows may be alike but for their keys.** The merge then takes a row that was turned down, and another that is new, for one row under a new key. The simulation's rows now differ.

## What it found

With all parts, the simulation at first failed in 73 of 1,600 seeds, and most half-minute storms of real processes failed too. Many were the ledger's own fault. These were the program's:

- A review of many that turned one branch down whole deleted rows which an earlier branch of that review had brought.
- A rejection of rows that had been split twice was overruled in silence by another curator's acceptance, or the other way round.
- A push to a branch that its laptop had never fetched passed the rules.
- Two curators who settled a count alike clashed if one had also changed another cell of the row.
- A rule gave a conflict row although nothing that it held was left on the branch.
- A review that had asked about a rejection was held for it again when it landed.
- home.md lists those that came with carriers.

Needless conflict rows were the long tail. Each kind was either mended in the program or given to "may".

## The audit

A second reader, who wrote neither the ledger nor the product, went through each case that had been given to "may".
None of them lets a wrong value pass, since the ledger fixes the value whether or not anybody is asked. They can only hide a needless conflict row.

| loosening | verdict |
| --- | --- |
| An unknown base; a hold that a merge by hand brings; work that went on with a held row | Right. The design asks for a conflict row wherever the base is a guess, and before `main` loses anything. |
| A rejection that meets part of its work; an acceptance that meets a decision in its table | Wider than the design needs, but on nothing that it says must not clash. |
| A decision gives way to its twin, from which someone has gone on | Right. Two decisions that agree count once, so the later change has seen both. |
| A sync waits whole if a rule holds a table that it decided about | Right. A decided row is never put back. |
| A clone is not blamed for time in which the check kept its link down | Right. Its limit for the rest is unchanged. |
| Curators gave all of a source's answers in two statements | **Not right.** It eased the workload after the program had missed a limit. Each row has its own statement again. |

Nothing had measured "may", so it could have grown unseen. Each run now prints it, and fails above a quarter of all merged cells. Of the first 35 long storms, those that passed had 0.3% to 7.3%.

Three rules were replaced. The first two changes were read by a third reader.

- The ledger never let a rule hold an answer of somebody who is no curator. In a locked table the program does, rightly, since a decision is a write. That was seed 2220 of the simulation. Such an answer may now wait, and it may not remove a write there unless a curator has seen it.
- `verify --remote` had to pass after a restored host was refilled. It now reports photos that no laptop has, which it used to overlook. So it may report those, and nothing else.
- A curator's review lets a held write through even if her laptop had that write already, from a stick. The ledger had missed that in seeds 7494 and 8398 of the simulation with names proved.

The check had never played proved names or a throttling host, and never looked at news. Its first runs with names proved found these:

- A lander that was no member split others' work, and every laptop then called that work forged.
- A member who worked only on a second branch was shut out after her first sync.
- A restored host could not be refilled, since what `main` had was held for its names.
- A revoked lander's commits on an honest review branch got all of that branch held.

Putting the old workload back found a wrong value in 5 of those 35 storms. In a review of many, a row could ask again while its first answer stayed stored, and that one won in the end.

## The long storms, before the audit

Each statement that answered a conflict row then merged all branches of the review again. With 105 tangled branches that took about 3 s, so a script of one statement for each row ran into the check's three minutes for a command.

Of the last 79 long storms that ended (411e913 and 6c32f6a), 70 passed. Some others had not ended after a quarter of an hour.

| seeds | what happened | state |
| --- | --- | --- |
| 5006, 5013, 5014, and earlier 3001 | A sync took over three minutes, or the last ones did not end in time. In 3001 and 5013 single entries took 10 to 17 s, and both stacks were in `markAnswers` under `Splitter.rejoinOvertaken`, which merges anew for each overtaken review. | Mended: see [review-turns.md](review-turns.md#the-lander). |
| 4030, 4038, 5006 | A conflict row for a cell that the ledger says never clashes. | Two causes are mended: see below. |
| 4041 | After exit 7, `review --reject` exited 0 with the curator's own photo still unsent. The judge takes that for saved. | Mended in the program: see photos.md. |
| 5017, and earlier 2012 | A resumed clone kept its place in the log, but dropped the list of the host's files. | Mended. |
| 5008, 5016 | The check held a clone's link down for two minutes, and then blamed the clone. | The check no longer counts that time. |

One cause of needless conflict rows is mended. A rejection put all of its work in dispute if the other side had ever merged any of it by hand, though a split had since taken that back. Now only the merged commits are.
Seed 4038 seemed to be what was left of it, a cell that such a commit wrote itself. A script of that case (`rejected_after_hold.txt`) did clash needlessly. Now only the rows are in dispute that the other side has decided about (38fe101).
A seed doesn't fix how the actors interleave, so the storms can't confirm that. With one node and 16 laptops, seeds 4030, 4038, 5006 and 5018 had no needless row even before this mend, and 4038 passed after it.

## The long storms, after it

Each run of `.ci/promises long` is five storms, with its seed and the next four. Each had a virtual machine of 8 cores, at times beside the end of an earlier run. No seed was left out, or run twice.

| commit | runs | storms that passed | the others |
| --- | --- | --- | --- |
| 35847e7 | 7000, 7010, 7020, 7030, 7080, 7090, 7110, 7290, 7310 | 32 of 45 | 7010, 7014, 7031, 7091, 7111: a wrong value after a review of many. 7094, 7294: honest work was held for its lander's name. 7080, 7310: a script of answers took over three minutes. 7002, 7022, 7082: photos were not sent again after a restore. 7024: the check could not answer about a member's key. |
| 3115015 | 7400, 7410 | 9 of 10 | 7412: the check took a split on the restored host for a stray one. |
| 1ab8c4a | 7420, 7430, 7440 | 11 of 15 | 7430, 7432: an author never heard of a rejection. 7442: a clone hung after a pause. 7440: one conflict row about a count, which the ledger says never clashes. |
| 17981ec | 7450, 7460 | 9 of 10 | 7462: needless conflict rows, and news of a rejection was not told. |
| d507fd8 | 7470, 7480 | 8 of 10 | 7480: a script of answers took over three minutes. 7482: needless tangles, which the check's curators can't answer. |
| 6178154 | 8000 to 8190, in tens | 82 of 100 | See below. 8010 and 8150 had not ended after 23 and 30 minutes. |
| 2c75cc4 | 9000 to 9110, in tens | 47 of 60 | See below. 9002, 9020, 9042 and 9090 had not ended after nine minutes. |

The failures at those last two commits, and what has become of them:

| storms | what happened | state |
| --- | --- | --- |
| 8090, 8152; 8072 and 8161 look alike | A wrong value after a review of many. An answer that had been replaced came back once the later one was spent. | Mended in e39f06b. Only the first two were traced. No storm that ended at 2c75cc4 had a wrong value, but those that were cut short were not judged. |
| 8000 | A merge picked a side for a cell, says the ledger. | Open, and not examined. |
| 8022, 8062, 8152, 9091 | Conflict rows that the ledger says are needless. In 8022 an author also missed a rejection. | Open. Either may be wrong, as in 7440 and 7462. |
| 8182, 9074 | Tangles in a storm without moves, as in 7482. | Open. |
| 8021, 9012, 9030 | The curator could not get rid of the conflict rows, which is how those ended too. | Open, and not examined. |
| 8061, 9100 | A script of answers took over three minutes. An answer to a row that many later branches touch takes up to a second. | Open. |
| 8030, 9061 | A field worker's `merge origin/lab` was refused, as if it were a review. | Open, and not examined. |
| 8042, 8104, 8122 | False alarms of the check. | Mended in 477e6ed, 713ad98 and 69cf6fb. |
| 8034 | The check missed saved work, which the fetched `main` had. Its review branch seems to have been rejected while the reader synced. | Open, in the check. |
| 8184, 9024, 9034, 9114 | A merge asks whether a key is revoked, with no base. The check's people can't answer that. | Open. The conflict row may be needless. |

The earlier failures are mended, apart from those of the kinds above.

In 7002, 7022 and 7082 the check counted a photo as a laptop's if that could fetch it, perhaps from a stick. Once it asked rightly, the short storms showed a fault of the program in 8 of 11 runs: a laptop sent a lost photo again only from its cache (3e92f4b).

## What became of those failures

Their records are gone, and a seed doesn't fix how the actors interleave. So each is matched to a bug by its symptom alone.

| storms | the bug that fits | state |
| --- | --- | --- |
| 8000, a picked side | [R7](bugs/R7-decision-counted-as-turned-down.md), [R8](bugs/R8-decision-left-out-of-the-comparison.md), or a false alarm of the ledger's | R7 and R8 are mended. Which it was can't be told. The false alarm is [open](bugs/C1-long-storms-fail.md). |
| 8022, 8062, 8152, 9091, 7440, 7462 | [R22](bugs/R22-review-asked-about-rows-never-held.md), and for the news [L7](bugs/L7-news-false-or-missing.md) and R7 | Mended. |
| 8182, 9074, 7482 | [R15](bugs/R15-kept-row-tangled-with-itself.md) | Mended. |
| 8021, 9012, 9030 | [R9](bugs/R9-review-asks-for-ever.md), or a tangle that the check's people tried 20 times | Mended. A tangle now fails a storm at once, by name. |
| 8030, 9061 | [R18](bugs/R18-merge-refused-as-review.md) | Mended. |
| 8034 | The judge held an older head against a newer list of branches | Mended in the check. |
| 8184, 9024, 9034, 9114 | The check's people could not answer about a revoked key | Mended in the check. |
| 8061, 9100, and those that had not ended | [C2](bugs/C2-tangled-review-is-slow.md) | Open. |

None of these symptoms came back in the next 20 storms, but for the last.

## Twenty more

They ran two at a time on a shared machine of 32 cores, at a load of 85 to 295. A seed's last digit gives its kind, in the order of `.ci/promises long`, and 5 begins again.
None was run twice, and 21017 was never started. Those marked * had a profiler built into the program.

| commit | passed | failed |
| --- | --- | --- |
| 41c0efc6 | 21001*, 21003*, 21004 | 21000 and 21005*: the syncs after the storm took over two minutes. In 21000 the lander needed 20 s for one of a crew's, which is mended. 21002*: a script of answers took over three minutes, with 43,000 conflict rows. |
| most of 6daa2b25 | 21006, 21009 | 21007: the same as 21002, with 44,000. It used three minutes of CPU, so the load is no excuse. |
| 6daa2b25 | 21008, 21010 | 21014: a crew's sync with the throttled home took over three minutes, at a load of about 200. It was advancing all the time, by one carried sync in about 7 s. All else was right. |
| 0a4283bc | 21011, 21012, 21013, 21015, 21016, 21018 | 21019: a false alarm, since the judge took no answer for a write of its row. Its record passes the mended judge. |
| c7eade85 | 21024 | |

The four that could not be finished were not judged. None of the other 16 had a wrong value, a picked side or a needless conflict row.
