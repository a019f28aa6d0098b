# A6: two people deleted both copies of a count

The tester of the merge, a model, found it. One deleted mayfly 37 and the other Mayfly 37, and nobody was asked.

**The cause.** Under a typed key, two rows needed two equal values to count as copies. A made-up UUID also kept them apart.

**The fix.** Rows with fewer values are copies if their keys differ only in case and spaces. Made-up UUIDs are not compared.

Asking about any one equal value held two unrelated deletions of counts of 1. A story now guards that. Timestamps are still compared, since they tell two sightings apart.

**Test.** `merge/both-copies-of-a-count-are-deleted`, and two stories in `rows.story`.

**The cost.** A deletion in a table with such a UUID reads our changes to it.
