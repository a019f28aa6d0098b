# B19: a sample that came back clashed with itself

The tester of the core under faults, a model, found it.

**How it showed.** Ana's new sample came back with its site, and had a conflict row of 5 against 5.

**The cause.** That of [A55](A55-count-clashed-with-itself.md).

**The fix.** That of A55.

**Tests.** `sample-that-comes-back-clashes-with-itself`.

**The cost.** None.
