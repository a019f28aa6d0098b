# T70: `review --list` named a branch that `show` didn't know

**Found by** the tester of the operator's tools, a model.

**How it showed.** On a copy of 0.5.0, `show` called the branch an unknown revision, and nothing said to fetch.

**Cause.** Since [I27](I27-looking-converts-an-old-copy.md), the list keeps its fetch in memory, so that it doesn't convert the copy.

**Fix.** The list says that it kept nothing, and that a fetch will. To save the branches would convert the copy, which I27 forbids.

**Tests.** `listed-review-is-unknown-after-the-upgrade`.

**Cost.** One more command, once.
