# V22: an unknown base was shown as "no value"

A tester of the page, a model, found it.

**How it showed.** The card for two decisions that differed said that the cell had been empty, and its button failed. V9 was the same for a linked file, whose card also called a colleague's value "This laptop".

**The cause.** A listing shows an unknown base as NULL.

**The fix.** The listing says that there is no one base, and whether theirs is a file. The card says so, has no button there, and names the file.

**Tests.** `cards.test.js`. The card for a file has no test of its own.

**The cost.** None.
