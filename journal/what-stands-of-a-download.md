# What stands of a download

A source adds up its past downloads to get its base and its flags. Six bugs came of counting more of that past than stood after a review. [The first fixes](bugs/T140-imports-and-later-decisions.md) of three of them guessed, made two silent faults, and were undone.

| bugs | what counted wrongly | tried before | the rule now |
| --- | --- | --- | --- |
| T140 | A rejected `--replace` lived on in a download that had inherited it. | Forgetting every inherited flag. The next download then read unchanged text differently, and 1500 became 1.5. | Only the mode is recorded as inherited, since it doesn't change how text is read. |
| T152 | A flag stayed if its rejected rows were all in a repeat. | The same. | Flags fall if all of a download's rows do, in all its tables. |
| M220, M221 | A revert that was rejected in part counted whole. | Nothing. | A revert counts for just the rows in which it stands. |
| T153, M223 | A rejected row never came again if its key had been corrected before the commit. | Pairing the keys that a commit lacks with those that it adds. That took a typed row for a corrected one, and brought back a deleted row. | A downloaded row keeps its first key, which the commit sends in any case. |

An export's first keys are not sent, so nothing can pair them. If keys were corrected before its commit and some rows are then turned down, the file is refused, and a new export is the way on.

The first version added 154 lines and deleted 94. Nothing was timed.

## Equal counts

Equal inserted counts [now clash](equal-counts.md) in a table without children. That held the sync of a laptop which had imported the same download as another, and `source-on-a-stale-laptop-undoes-a-correction` showed it. The downloads' own records say that both rows are one submission, so the merge leaves those alone.
