# The finds that 0.6.0 left untraced

The long checks of 0.6.0 left fifteen failures whose cause nobody knew. Any of them might have been a side picked silently. Each was replayed at 10e8e05e, or judged again from its record, and its history was read. The verdicts are model-labelled.

None shows a lost count or a wrong value. Three are the product's, and all three are B83. Two could not be replayed.

"Long stories" are the simulation's seeds about curating, with 6 to 11 steps in place of 3 to 5, and each part drawn three times in four. They ran with `-only rules,rejections,typed`, and 32004, 32010 and 32023 with large entries too.

## Verdicts

| find | what the checker said | whose | cause |
| --- | --- | --- | --- |
| storm 9307 | A cell must clash, and didn't. | **not proved** | Its record is gone. The next row is a false alarm of the same words, and that storm's tallies, which got only 1 or 2, could raise it. |
| long story 32010 | A side was picked in the tally. | ledger | Two curators each kept another addition of 1, and both left the count at 9. The program saw them agree, and rightly had 11 after two more. |
| long stories 42193, 52155 and 52162 | A review took a new row, and never asked about its rule. | **product** | [B83](bugs/B83-new-rows-beside-a-doubted-deletion.md). Once a mass delete had been turned down, `most-rows` no longer held the new rows beside it. With only that fix added to 10e8e05e, none fails that way. 52155 then goes on, and much later has a conflict row that the ledger doesn't allow, which was not traced. |
| long story 32023 | `main` lost a locked row by an answer that no curator saw. | ledger | A curator took the row out herself, at its own conflict row. A member had given the same answer on another branch of that review. |
| long story 32004 | A side was picked for some deleted rows. | ledger, **not changed** | One review accepted a branch that deletes them, and then a branch that goes on from that very decision and brings them back. The later work wins, as an edit would. The ledger takes the acceptance for a rival decision. |
| long story 12093 | A cell has a wrong value. | **not replayed** | It passed in 24 settings of parts and sizes, as it had when it was first tried again. |
| seed 950001864 | A rule held nothing, and was asked about. | ledger | B145. Two deletions were held together, and the larger was accepted elsewhere. The smaller goes on waiting. |
| seed 950002970 | The same. | ledger | B144. A curator had merged a member's deletions into a side branch. That commit records that it accepts nothing. |
| seed 950002135 | The same, for `trail_keys`. | ledger | A member had merged a curator's revocation by name, so it counted as his work. |
| storm 39307 | A linked file differs from the head. | storm | A sync with `--timeout 1.1s` ran for 33 s. The file had exactly the 5,557 rows of the commit that it sent, and caught up at the next command. The program says that the time ran out, but a record keeps only a call's last three lines. |
| storm dense-2 | An answer left a count with two values. | ledger | The answer took the sum that its conflict row showed. The ledger then forgot that one side had turned an earlier value down. |
| storm 9306, with short timeouts | A sync waited whole for no cause. | judge | Its own commit landed. It told of its user's work from a lost laptop, which it had carried home, and which had cause to wait. The judge knew laptops, and not people. |
| the black-box checker's run 9 | `trail_held` lists two rows too many. | that checker | A decision about one row waited, though both sides lacked it. The other is a count with a waiting +1 and −1. The listed values were right, and the checker goes by values alone. |

The records of dense-2 and 9306 pass now. The second had its users added from its `join` calls.

**12093 was tried once more,** at 10e8e05e in twelve settings, among them those that let a story go on after the ledger's first fault. It passed in all. Of the 400 long stories from 12000 on, only 12130 had a wrong value there, and that one is traced below. At 5de8d32a, 300 of them passed. So 12093 stays unexplained, and so does 9307, whose record is gone.

## What the ledger now says

Each line has a true tale, and a seed or a record that the former ledger failed. All but the second have a planted wrong beside them, and there the value is checked.

| change | what it still demands |
| --- | --- |
| A side that only decided agrees with a decision that left the same sum of additions. | Two numbers must clash, and so must two typed ones. The merged count is fixed. |
| An answer that takes the sum leaves out what either side took out. | The count is the one that was shown. |
| A curator's own answer may take a locked row from `main`. | She must have had that `main`, and no curator may have had a later word. |
| New rows may wait beside a mass delete that is in dispute. A deleted row's own answer then outweighs `ours` for the rule. | The deletion must be too large, and must be one that may clash. |
| What a rule held in a split may go on waiting. | A row that only clashed has no rule to ask about. |
| A curator's merge into a side branch lets nothing through. | This is stricter: the merge into `main` must now ask. |
| A revocation that a member merged by name may be asked about. | One that she only pulled may not. |

The storms' tallies now get amounts of up to 2²⁴. A bump's amount in the simulation follows from its head, so two laptops can still make the very same edit.

With the product's rules `decisions-meet`, `rejections-meet`, `only-additions-add` and `equal-counters` taken out in turn, the simulation failed at seeds 21, 27, 6 and 0.

## After the fix of B83

Six of the first 2,000 seeds failed once that fix was in. Five were its new question, which the ledger didn't know. The sixth, 1896, was G60, which the audit missed since it told authors by name, while the simulation's curators share an address.

- **A wrong first model.** It allowed the question only if the branch itself had decided about the deletion. But the branch may only have been built on it.
- **A wrong second one** took a small deletion on that branch for one of the new rows. The program let it land then, since it is under the limit. It now waits with them.
- **A wrong third one** counted the deletions that a split had held. A later split may hold the new rows alone, so the ledger now remembers which places a rule held.

The first 2,000 seeds then passed, and so did 299 of 300 long stories. In the other, 12130, a small deletion landed though the rule's conflict row had been turned down. That row was about the new rows alone, which the ledger now reads from it. Its text had counted only the disputed rows, and so spoke of 3 where the limit was 5. It now counts all.

## Seeds make poor tests of open bugs

Any change to a commit's bytes shifts every schedule, and the seeds of B141 and B142 stopped showing them. Each now has a script.

Writing that for B142 showed one more thing. If a review turns a branch down whole, and a later branch of it shares some commits, those are turned down for both, and no conflict row need say so a second time. Their author hears of it. By the code, an earlier branch keeps what it shares.
