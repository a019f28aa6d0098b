# A102: turning down a cascade deleted the site's other children

A tester of the fixes, a model, found it. 0.5.0 doesn't have it. A fix for A58 bred it.

**How it showed.** Ann deleted a site, and `most-rows` or a lock held its samples. `resolve --ours` kept the site and its samples, but deleted its sightings.

**The cause.** No rule held the site itself, so `enterRefused` took it for a row that was deleted for its own sake. `deleteAgain` removed it with its other children, and the answers about the samples' foreign key brought back only the site.

**The fix.** `keepParents` counts the ancestors of held rows as held. Another row of such a table, whose deletion was taken out with them, gets a conflict row, since it may have gone by the same slip.

**The test.** `turned-down-deletion-loses-the-sites-other-children`.

**The cost.** One look-up for each reference of a held row, and one question for each of those other rows.
