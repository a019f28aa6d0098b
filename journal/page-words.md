# False words and dead ends in the page

A model that tried 0.4.0's page as a field worker and a curator listed the places where it said something untrue, or left no way on. Most needed only other words. These needed a choice.

| fault | what was chosen | why, and what is left |
| --- | --- | --- |
| An emptied home folder was called unreachable, and the bar stayed at Saved | The bar says Unknown, and offers Recover | A drive that isn't connected leaves an empty folder too, and nothing tells the two apart. So the page names both, and never recovers by itself. |
| A founder who added her email locked herself out | Her laptop is admitted under the new address while the old one may still do that | It is done only for an address that nobody has. `tabletrail config user.email` doesn't do it; there she puts the old address back and admits her key. |
| A laptop couldn't be revoked during a review | The commit is made on the home's `main`, and pushed | The open merge leaves no room for a commit on the branch. So it needs the network, and Members shows it only after the review's sync. |
| Laptops were told apart only by keys | Each shows since when it is in use, and its own page shows its key | The time of its last work would tell more, but needs every commit's signature checked, and not only a key's first. A laptop that an earlier release had counted has no date. |
| Abort dropped the curator's typing unlisted | It lists every change that leaves the tables | Her typing is among them, and is not marked apart from the merged work. |
| Enter on an empty message left the dialog open, and the next row became the message | The page words the commit, as in `Edit counts` | Somebody who reads from paper doesn't see a refusal. |
| A unique clash made two cards, and three pieces of news | One card, and one decision for each row that the person wrote | The heading still counts two clashes, as `trail_conflicts` does. A constraint over several columns still has a card for each row. |
| A filtered list had no total | It is counted for a second, and after that only on request | To count 18 million rows after each edit would slow the typing. |

A few refusals in a review of many still advise SQL, since only SQL can make that change. The page has a box for it under the cards.
