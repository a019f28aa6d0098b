# O37: the changelog's cure for a tag that 0.3.0 left behind did not bring it

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** After a sync with the old host and then the new one, the new home still lacked the tag.
- **Cause.** A sync carries no tags, so the advice was wrong.
- **Fix.** The advice is to push each such tag to the new home. Carrying a former home's tags was weighed, but that host applies no rules any more, and a shared tag can never be taken back.
- **Tests.** `tag-left-by-old-move-stays-behind`.
- **Cost.** None.
