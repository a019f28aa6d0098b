# W79: harmless changes of a parent refused a reference to it (partly open)

**Found by** a tester of the page's fixes, a model. These were regressions from the fixes of W60 and W64. The values stayed in the list.

| the change | cause | now |
| --- | --- | --- |
| A visit's weather is filled in. | Its title, made of its first texts, had changed. | The title of a row whose table has no `name` may gain words at its end. |
| The parent's table is renamed. | It was looked up by its old name. | It is then found through the foreign key. |
| A text that is in such a title is changed. | The title is the only sign of a script that deletes rows and adds them under other keys. | Open. |
| A new parent is edited and then committed. | A commit drops the moves of new rows, so only their cells tell them apart. | Open. |

**What was considered.** The recent departures of [W81](W81-deletion-makes-new-rows-strangers.md) could outlive a commit, and vouch for a new row that was edited before it. But they don't say which commit was made from the working set, and after a switch of branch another row could pass. It was not tried. The title can't be dropped while an import that swaps two keys leaves no record.

**Tests.** `internal/ui/e2e/harmless-changes-refuse-a-reference.test.js`. The last case is in `open.test.js`.

**Cost.** Two visits of one day, one without weather, aren't told apart by their titles if a script swaps them by deleting and adding.
