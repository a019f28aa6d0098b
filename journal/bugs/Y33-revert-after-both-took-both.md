# Y33: after `both`, a revert took out both samples or neither

The tester of short stories, a model, found it.

**How it showed.** Ben's S3 had become S3b beside Ana's S3. His revert gave a tangle, whose `theirs` deleted hers too.

**The cause.** All the rows between which a key has passed stand or fall together, since a side that is taken may need that key back.

**The fix.** A revert that puts none of them back needs no key. If ours still has them all, each stands by itself. Ben gets one `delete` conflict, about S3b.

**Tests.** `revert-after-both-deletes-a-colleagues-sample`.

**The cost.** `base` is refused there, since the old key is taken.
