# A190: a child was lost though both its parents were kept

- **Found by** the tester of the merge, a model.
- **How it showed.** In one commit Cy moved a sample to the ford, and deleted the ford. Ann deleted the weir. A review kept both sites, and the sample was gone.
- **Cause.** A155's fix read the sample's parent from before Cy's commit. Cy had not deleted that one, so the cascade passed for a deletion of the sample itself.
- **Fix.** A155's fix is undone.
- **Test.** `sample-is-lost-though-both-its-sites-are-kept`.
- **Cost.** A155 was open again, until [the decision](../answers-never-guess.md).
