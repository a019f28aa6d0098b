# Y40: an author heard "accepted" of work that she had withdrawn

The tester of short stories, a model, found it.

**How it showed.** A curator accepted Ana's addition while Ana withdrew it. The withdrawal stood, as it should, and her news said only that the work was accepted.

**The cause.** The news read the answer, and nothing beside it.

**The fix.** It looks for a revert of that work which neither came before the answer nor knew of it, and names that commit. The curator is still told nothing, as with any revert of work that she has accepted.

**Tests.** `news-says-accepted-of-withdrawn-work`.

**The cost.** None that shows.
