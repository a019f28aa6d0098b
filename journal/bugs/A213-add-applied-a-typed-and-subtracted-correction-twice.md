# A213: `add` applied one correction twice, typed and subtracted

The tester of field stories, a model, found it.

**How it showed.** Ann mended 60 by subtracting 45, and Bob by typing 15. `resolve --add` gave -30.

**Is it a bug?** The sum is what the conflict row's numbers give, and the manual calls `add` "your word". But it also promises to leave open what could count twice, and `add` already refused the same story where Bob reverts, or both type. One `--add` answers many rows at once. So it is a bug.

**The cause.** A subtraction was refused only against a revert.

**The fix.** It is also refused against a number that was set lower than the base. An addition against a typed number still adds up, since that is the question which `add` is there to answer.

**Tests.** `add-applies-typed-and-subtracted-correction-twice`.

**The cost.** Two separate reductions, of which one was typed, need a `value`. An open conflict row can store one more reason, `BothLowered`.
