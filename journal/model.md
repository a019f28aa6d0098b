# One model of the merge

## The problem

At e862b83 counts, moves, references and changes of schema each had an oracle of their own, and the faults lay where two of them met. 58 new scripts failed, and every sweep of seeds found more.
Nothing said what a right merge is, apart from the merge.

## The choice

**A second merge was rejected.** It would have to say where the clashes are, so it would repeat the product's rules and their mistakes, and change with them.

**The model knows facts and events, and demands only safety.** Rows have true names. Each value is used once, and each sighting is a power of four, so a table shows where everything in it came from.
Where the latest events to touch a fact agree, the tables must agree with them. [The manual](../docs/inside/merge-model.md) has the rest. A wider clash never fails it, so the merge could be simplified under it.
A second list says what must not clash.

**It drives the real program**, through the Go package and SQL, with a folder as the host. That costs about 0.1 s of CPU a story. In a profile, system calls took a quarter of that and nothing else stood out.
Turning the garbage collector down gained nothing: 500 stories took 46 s of CPU either way.

**Stories are text, and a step that can't be taken is passed over.** So any part of a story is a story, and shrinking is deleting. Most failures shrink to between three and eight steps.

Whoever wrote the model changed nothing in the merge. Each failure was first judged against the design, as the product's or the model's.

## It catches the faults of e862b83

The model compiles unchanged in that commit's tree. There, 739 of the seeds 1 to 10,000 fail, and 964 of the 18,109 stories of CI's exhaustive search.

| failure | shrunk story |
| --- | --- |
| `summed` | `bob type site1; ann add site1; end: all-ours` |
| `miscounted` | `ann add site1; bob agree site1 n; end: all-ours` |
| `doubled` | `office move site1 3; ann sample site1; end: all-theirs` |
| `strayed` | `office widen notes u; bob insert notes; end: all-ours` |
| `back` | `bob rehome sample1 2; bob sync stick; ann delete site2; ann sync stick; end: all-ours` |

## What it found in the new merge

These are the kinds, from 29a3ae1 on. `play/testdata/found.txt` has their stories.

- **Answers that worked by key, outside the tangle.** A side of a `foreign_key` conflict deleted a child that had moved, brought a parent back under its old key, or was refused.
- **A reference that reads the same under another parent.** Such a child has been moved, and counted as unchanged.
- **A key used again where no commit recorded it**: by `restore`, by an answer, after a move and a deletion, or in a table that was made again.
- **A changed key.** A table that got a new key and a new name was there twice. A new type for the key forgot the moves. A key that was dropped, or changed and changed back, lost deletions. This was the longest tail.
- **Late defaults.** A row that a hold put back, or that an answer wrote, got NULL. Later, two rows got one UUID, since it was drawn from a key that passed between them.
- **Decisions that changed no value** were lost in silence: one that agreed with held work, one against a rejection or an acceptance made elsewhere, and any in a table whose columns are all key.
- **Held rows that someone went on with.** Reverting a revert withdrew them. Writing them again overrode an answer about a peer's copy of the same commit.
- **Reviews of many.** An earlier branch's conflict showed the `ours` of a later one, and `add` then doubled a count.

Scripts written by hand against the command line found five more: an amount that reads its own count through a subquery or a view, a table that is only a key, a key's new type, a table made again, and a new reference with a default.
The model lacked all five. It gained key-only tables and retyped keys, and the second then found many more. So its reach is what its stories can do, and no more.

## Where the model was wrong

Each of these failed a right result. None was changed because the product could not meet it.

- `both` and `add` are a person's word that two things are separate. The stories now give them only where that is true.
- A NULL in place of a default, a column's name and a parent that nobody wrote may go with their row or table, and need not come back with it.
- Where the latest events disagree, a merge may go either way. The model later asked for the event that had lost.
- A held value may still land after `ours` was taken against work that had overwritten it.
- `resolve --theirs` also settles the conflicts that it causes, so it excuses more than one answer does.

None of these blunted it. Before the last several of them, 740 of those seeds failed at e862b83, and 965 of those stories.

It was also too lax in one place. `review --accept` was no event at all, and `theirs` to a rule excused any loss. Both now count as decisions that may overrule nobody's edit.

## The audit

The model's author had excused a dozen things after stories failed, and nobody had reviewed that. A second reader, who has changed neither the merge nor the model before, went through each against the design.

Ten excuses could be switched off one at a time. Each was, and the 353 stories that had once failed were played without it. Then 12,000 fresh stories were played without any of the ten. Only three failed, each through a rule that was new at that time.

| excuse | stories that need it | verdict |
| --- | --- | --- |
| A row comes back with a value in a dropped column. | 2 | Right, but it held for any row that anyone had ever removed. Now the answer must bring that row back, or show that value. |
| A NULL need not come back with its row, or with its column. | 2 | Right, but it counted deletions that the laptop had never seen. Now it doesn't. |
| A column's name need not come back with its table. | 4 | The same. |
| A decision that keeps a column doesn't keep rows. | 1 | The same. |
| A merge may settle a draw either way. | 1 | Right: only the end counts. |
| An edit may overtake a decision that had not seen it. | 1 | Right: the design protects a decision only from other decisions. |
| A held value may land after `ours`. | 0 | Right: one review at a time gives that. |
| A joined row may keep the other's key or parent. | 0 | Harmless, since the loss of the new key still fails. |
| No story changes a key that children refer to. | 0 | Harmless. The product refuses that, unless the children's table was dropped. |

The large holes were not among those. They had been there from the start, or had come as ways to read an answer:

| hole | now |
| --- | --- |
| An answer to any `schema` or `rule` conflict excused a change to any row of any table. With wider clashes, that would have emptied the check. | It excuses its own table or column. |
| An answer about a row excused any cell of its parents, children and their relatives. In most stories that is the whole survey. | Relatives may only come, go, or get another key or parent. |
| `base` excused anything. | It must give the values that the conflict row showed. |
| In a review of many, a bulk answer excused whatever any branch had, and every label. | It is rehearsed in a copy, and excuses only the conflict rows that it meets. |
| One listed definition, or one listed relative, hid any row that `trail_held` lacked. | Each row must be listed. |
| An emptied cell was no fact, so a merge could silently prefer a value to it. | That is the failure `picked`. |
| Keys, types and `NOT NULL` were no facts, and nobody looked at what `restore` or `undo` gave. | All are checked. |
| Nothing counted clashes or refusals. | A sweep has [limits](../docs/inside/merge-model.md#how-much-it-checks) on both. |

The excuse for labels had hidden a wrong answer: `resolve --theirs` removed a row that no conflict row had shown.

The stricter model then failed some right results, and was mended for these:

- A child need not be listed if only its parent's key waits.
- A sync that carries earlier work home makes several holds, and each answers for its own work.
- A decision that an edit has overtaken has no say against a later one.
- Work that waits whole on one branch is not hidden from a laptop that has merged it from another.
- An emptying that was reverted, or that the writer had seen, is no side that was dropped.
- A file that is as it was exported looks unedited to a laptop that never imported it.
- A row that an earlier answer of a review removed may come back whole, and a conflict row may show a value of a dropped column.
- A merge is repeated on a branch of the same name, since a merge into `main` also guards what `main` has.

A third reader checked most of those mends. After the first of them, the model failed 755 of the seeds 1 to 10,000 at e862b83, where it had failed 739.

## The sweeps

Each had fresh seeds. The model grew between them, and the counts include its own mistakes. Those of 100,000 ran on 16 to 48 cores of virtual machines, in three to twelve minutes.

| commit | stories | failed | |
| --- | --- | --- | --- |
| 29a3ae1 | 8,000 | 12 | |
| 240e969 | 14,000 | 100 | with late defaults and changing keys from here on |
| f310a27 | 16,000 | 58 | |
| 4cc4157 | 30,000 | 63 | without the feature `keys` |
| 0a8c522 | 100,008 | 31 | |
| 6331a32 | 100,000 | 45 | 19 were a slip in the model |
| d5fba71 | 100,000 | 19 | |
| c24c86f | 100,000 | 22 | |
| 8b10500 | 100,000 | 14 | |
| 90232f2 | 100,000 | 9 | |
| ab79aa5 | 100,000 | 11 | |
| ab79aa5 | 100,000 | 15 | |
| ab79aa5 | 100,000 | 9 | |
| 2146a6a | 100,008 | 8 | once a table whose rows can't be traced clashed whole |
| 325ac2d | 100,000 | 8 | |
| a6e0c52 | 100,000 | 18 | with the stricter model from here on; 13 were its mistakes |
| 62f5b78 | 100,000 | 13 | 7 were the model's |
| 3115015 | 100,000 | 6 | |
| 414af65 | 100,000 | 4 | |
| 17981ec | 100,000 | 3 | 1 was the model's |
| 83a2e50 | 100,000 | 2 | |
| 6067131 | 100,000 | 0 | seeds from 30,000,000 |
| 6067131 | 100,000 | 2 | from 30,100,000; 1 was the model's |
| 6067131 | 100,000 | 3 | from 30,200,000; 2 were the model's |
| 2c75cc4 | 100,000 | 5 | from 31,000,000; 3 seem to be the model's |

The exhaustive search failed in 155 of 190,997 stories at 29a3ae1, and in 6 of 209,759 at 0a8c522. It was clean in 209,620 at ab79aa5, after one of the mends of the model above, in 211,669 at 325ac2d, and with the stricter model in 212,185 at 3115015 and 212,256 at 6067131.

## What is left

The first eleven sweeps of 100,000 left 37 shrunk stories that failed at 325ac2d. The last five of those sweeps hardly fell, though each failure was mended. The 37 were then mended by their classes, or found to be the model's.

The last sweep and the last long storms came before one more mend, 8ea6ba6. The aim was three clean sweeps in a row, and it was missed. One of the 21 sweeps of 100,000 was clean. These stories still failed then, and [all pass now](bugs/C3-model-fails-right-results.md):

| story | judged to be |
| --- | --- |
| An answer to a tangle leaves a row deleted, another branch's decision keeps it, and they merge with no conflict row. | the merge's fault |
| A new column waits after a rejection, and `trail_held` lists only its rows. | the listing's fault |
| A file is imported again on another laptop after its table has lost its key, and a row is doubled. | the merge's fault |
| Mixed answers about made-up UUIDs give two rows one. | the merge's fault |
| Seven others, in which the tables are what a person last chose. | probably the model's |

The model has one known blind spot. Where a copied folder makes one addition twice and one copy takes it off again, that is a draw, so either count passes. A story with a revert after it showed that the merge had dropped the subtraction there (5966020). That was a fault of the merge, and [is mended](bugs/M2-additions-lost-at-the-old-number.md).

## The sweeps of the last round

None was run twice.

| commit | seeds | about | failed | |
| --- | --- | --- | --- | --- |
| 41c0efc6 | 100,000 from 70,000,000 | plain | 7 | They are below. |
| dd9e7303 | 6,000 from 71,000,000 | all five hard things | 1 | [R88](bugs/R88-cell-answer-revived-a-row-again.md), which is mended |
| fa5fdc36 | 5,000 from 72,000,000 | plain | 0 | |
| with the fixes of R90 and R91 | 1,500 from 73,000,000 | `actions`, `statements` | 0 | |
| 3d332976 | 100,000 from 80,000,000 | plain | 5 | They are in the last table. |
| with the fixes of M84, M85, M87, M88 and R98 | 2,000 from 81,000,000 | plain | 0 | |
| 1ceb6784 | 100,000 from 82,000,000 | plain | 1 | Seed 82021350 is in `open.txt`. See [release.md](release.md). |

CI's own search and seeds were clean with the fixes of R79 to R88: 25,271 small stories, and 2,400 random ones.

These seven failed at fa5fdc36. All were faults of the product, all are mended, and `play/testdata/found.txt` has them.

| seed | what happened | bug |
| --- | --- | --- |
| 70048047 | A sample is deleted and its table dropped, in one commit. That waits under `most-rows`, and the cascade to its jar lands. | [R93](bugs/R93-cascade-of-a-dropped-foreign-key.md) |
| 70058445 | A sample gets another site, and the two sites then swap codes, so its reference reads as before. A held drop of its table takes it with no conflict row. | [M81](bugs/M81-dropped-table-takes-a-reassigned-child.md) |
| 70082760 | Undoing a merge would give a sample back its old site, but its table has been dropped, and nobody is asked. | [M81](bugs/M81-dropped-table-takes-a-reassigned-child.md) |
| 70045116 | After three answers about a whole table's key, one key is lost with no conflict row. | [R94](bugs/R94-answer-in-a-revert-is-no-decision.md) |
| 70090540 | Three held additions meet a restore. One at a time, only the first clashes and all count. All at once, each clashes, and `theirs` leaves only the last. | [R92](bugs/R92-void-answer-counts-as-a-decision.md) |
| 70016094 | Held additions under a lock give other tables at once than one at a time. It failed in 3 of 12 plays, probably by the order of the branches. I first took one pass for a mend. | [R92](bugs/R92-void-answer-counts-as-a-decision.md) |
| 70095120 | A review of three branches asks about `sites` whole for each. One at a time only the first does, so `theirs` keeps an addition that is otherwise dropped. | [R92](bugs/R92-void-answer-counts-as-a-decision.md) |

These five failed at 3d332976. All were faults of the product, all are mended, and `found.txt` has them.
Two already passed at dd96b47f, in 13 plays of 13. Their bugs are named by the stories' shapes, and not by bisection.

| seed | what happened | bug |
| --- | --- | --- |
| 80089504 | A sample is deleted and its table dropped. That waits, and the cascade to its jar lands. | [R93](bugs/R93-cascade-of-a-dropped-foreign-key.md) |
| 80028589 | Three held additions and a restore give other tables at once than one at a time. | [R92](bugs/R92-void-answer-counts-as-a-decision.md) |
| 80016832 | The samples have had two changes of key. `theirs` for a second tangle of their site deletes one that everybody had. | [M84](bugs/M84-tangle-takes-unmatched-children.md) |
| 80056876 | A new sample is guessed to be a deleted one. `theirs` gives its jar to the old sample. | [M85](bugs/M85-child-of-a-loosely-guessed-row.md) |
| 80019780 | A conflict row lists ours as 257, and `add` starts from 65. | [R98](bugs/R98-add-starts-from-an-unlisted-ours.md) |
