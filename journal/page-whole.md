# The page saves only what was meant

## The problem

Typing, pasting and reviewing in Chromium at e862b83 gave twelve wrong values or deeds. Most had one of three causes.

| cause | what it did |
| --- | --- |
| The grid had keys of its own | `11.1 Tab 7.1 Enter 12.2 Tab 7.2 Enter` put the second row one column to the right. A paste of 50 rows with two bad ones saved 48. |
| The loaded rows stood for the table | A new row sat between rows 100 and 101 of 140, and took the value that was typed for row 101. |
| A deed named a branch, and not its contents | Accept showed one edit, and merged 1,000 deletions that had come since. |

Two of these were my own choices, in [page-spreadsheet.md](page-spreadsheet.md). I had kept Enter going straight down because it was released so. I had saved a paste's good rows so that one
bad cell wouldn't cost a second paste. Both suit someone who watches the screen, and a person who copies a tally sheet watches the paper.

## What was chosen

**Excel is the specification.** `e2e/keys.test.js` is a table of key sequences and the cells that they must fill. Where the grid differs, it refuses: a value typed past the last row is kept aside.

**A step is saved whole.** A refused block is kept with a box for each bad cell, so it costs no second paste. The program keeps it on disk and not in the browser, whose storage belongs to a port that changes with each run.

**A key waits for its rows.** Each key takes its turn in one queue, and a move that needs rows that aren't loaded waits for them (12b8ef0).

**A deed names what was shown.** Accept and Reject send the branch's head. If that has moved, the dialog is drawn again and the focus goes to Cancel, so that a second Enter can't take it unread (7188ee0).

**News is kept until it is read.** A message at the end of a sync was lost to a reload or to the next keystroke. It now comes with the status, and only a button drops it.

## Two rows under one key

Keeping "Before: no such row" on each cell's card used to share a row of NULLs. The cells of such a row now make one card. Its first form had "Keep neither", which took the base.
The merge has since come to refuse the base of a row that both sides added, and the browser test failed on that button. I took the button out and built no second way to delete a row, since the grid's shows what goes with it.

## Firefox and a real clipboard

Playwright drives Debian's Firefox through WebDriver BiDi, so CI needs no patched browser. One run of all the tests, four files at a time on a busy machine, took 88 s in Chromium and 175 s in Firefox.
The two tests that act as an input method or another keyboard need Chromium's own protocol.

LibreOffice Calc runs under Xvfb, and copies and pastes through the real clipboard. It took our dates for text, so a copied date now carries its day number as well.
