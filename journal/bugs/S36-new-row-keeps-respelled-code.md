# S36: a new row for the plot 007 came in as 7

**Found by** the second tester of clients and connectors, a model. The same import put the old rows' 7 back to 007.

**Cause.** A cell was compared only with its own exported value.

**Fix.** The overlay remembers what the file has made of each text. A new or edited cell with such a spelling is refused, unless the export had that value too. Putting 007 in would have been a guess.

**Test.** `sheets/new-row-keeps-respelled-code` and `TestANewCellThatMayBeRespelledIsRefused`.

**Cost.** Such a cell must be typed again as text. So must a new 9 beside codes that have lost their zeros, since it may have been 009, unless the column has other short numbers. Not timed.
