# A57: a kept count that one branch never saw lost an addition

The tester of field stories, a model, found it.

**How it showed.** A review of two branches showed 13 voles. Taking theirs until nothing remained gave 8.

**The cause.** The false clash of [A55](A55-count-clashed-with-itself.md). Its answer set the count, so that the next branch's addition clashed too.

**The fix.** That of A55.

**Tests.** `kept-count-that-one-branch-never-saw-loses-an-addition`.

**The cost.** None.
