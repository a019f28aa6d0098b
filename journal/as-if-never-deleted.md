# As if it had never been deleted

**The rule.** When a deletion is overruled, turned down or reverted, the tables hold what they would without that one deletion. Every other landed edit, addition and deletion stands. [The earlier rule](what-comes-back.md) gave back what the deleting commit removed, and that differs in four ways.

| what it missed | now | bugs |
| --- | --- | --- |
| Somebody else removed the row too. | History is searched for that. An answer leaves such a child deleted, and a merge asks. | A50, A51, A52, B20 |
| A hold puts a commit in a side's history, but not in its row. | The base of a kept row leaves that work out. | A59, B18 |
| A rule's answer and a new key end rows too. | Both go through `giveBack`. | A58, A53 |
| The keeper never had the row. | It comes back as it was. | A55, A57, B19 |

## Options

| option | what came of it |
| --- | --- |
| Merge all of history again, without the deleting commit. | Not built. That commit may have other edits, later ones were made on tables without the row, and every answer since would have to be given again. |
| Keep a mark for each deleted row. | Not built. It would show two deletions without a search, but every table would grow for good, and older commits have none. |
| Have a rule's answer put back only the parent, and let the rescue bring the children. | Not built. The children's deletions would clash with others' edits before the curator has answered. |
| Let the second deletion win in a merge, as it does in an answer. | Not built. If both deleted the site, the revert would do nothing, and say nothing. |

## The checks

The model no longer lets an answer about a parent excuse a child that somebody deleted for its own sake. It also demands a value that was written before a key which is turned down. Two lines of `found.txt` fail on the code before it.
It doesn't yet demand a question where a revert meets a second deletion, or the earlier work of a branch whose deletion a rule held. Scripts guard those.

`TestAKeptSiteIsAsIfNeverDeleted` makes seeded stories, and works out their tables by leaving the deletion out.

## What stays

What was written in a row is dropped with its new key, as the conflict row shows. Merging it would be a guess, since it may have been meant for what the new key stands for. A count is [asked about](bugs/A53-refused-key-dropped-an-addition.md) by itself.

A count that comes back after a rule's answer counts as set, if the branch had added to it. An addition from a laptop that hasn't heard of the review then waits, where it could be added up.
