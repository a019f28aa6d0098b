# A154: a moved child came back to the parent that it had left

- **Found by** a long sweep of the merge's model.
- **How it showed.** Ben moved a sample away from the weir, or emptied its site, and Ana deleted the weir. An answer let the sample go. When another answer kept the weir, the sample was back there.
- **Cause.** A child that has had a conflict row is left to that. The row was sought under the keeper's key, though it has the base's. And nothing knew of an answer in an earlier merge.
- **Fix.** It is sought under both keys. A child also stays deleted if the keeper has the parent, and has taken the child from it since it last met the deletion.
- **Test.** `moved-sample-comes-back-to-the-site-that-it-left`.
- **Cost.** A few more lookups for each child that comes back.
