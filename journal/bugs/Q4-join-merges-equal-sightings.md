# Q4: equal sightings counted as one in a join

This has one cause with [Q3](Q3-join-with-a-trail-table-invents-rows.md), whose account covers both. Its script is `join-with-history-merges-equal-sightings`.
