# A grid that works like a spreadsheet

**Partly replaced by [page-whole.md](page-whole.md).** Enter now returns after Tabs in every row, and a paste is all or nothing.

## The problem

A tally sheet is thirty lines of "species, count". Each needed the mouse twice: to pick the species, and to press "Add, then another", which then cleared the day.
There was no copy, paste or undo. One rule from [page-typing.md](page-typing.md) decided most of what follows: **what a key does must not depend on whether an answer has arrived.**

## Finding a parent by name

| option | outcome |
| --- | --- |
| Tab takes the list's only match | Not built. A quick typist is ahead of the list, so the same keys would save or fail by chance |
| Tab waits for the list | Not built. The keys behind it would need the buffer that lost values before |
| Send the text, and let the program find the row under the writer's lock | Chosen. The list marks the same row, and a pasted column of names works for nothing |

The list finds any word of a row, and that is too loose to save by: `99`, a mistyped key, is the only site 99 m high. So the text must have a letter, and three
characters unless it is the whole name, and must begin words of the name that the grid shows. Digits match whole, or "pond 1" would be Pond 12.

## New rows

Enter on the last row doesn't enter the blank one, though it would in a spreadsheet. Someone who has skipped a line while typing a column blind learns of it only
from the value that has no place. For the same reason a block that overruns the rows is refused, and doesn't spill into new ones.
Tab, Tab, Enter returns to the first column only in the blank row; among stored rows Enter goes straight down, as released.

What the next row inherits was the hard part. Every date and reference would repeat a prey species down the sheet unasked, and the first foreign key alone drops the day.
A paper sheet has the answer: leading cells that are left blank mean "as above". So dates and references to the left of the first typed cell are inherited, and nothing to its right is.
The next row starts where the last one did, so the habit is learnt from one row. The form shows its values, so it has a tick for each instead.

## Undo

Undo is another step in the queue, and is filled in when its turn comes. Waiting for the queue and then undoing would take back whatever was typed after Ctrl+Z.
Going back to an earlier working set would also take back other writers' changes. As an edit, it names the value that it expects, and is refused if that has changed.
An edited row stays one object across pages and reloads of the list, since a row without a key gets a new ID when an undone addition is redone.

A pasted row is refused whole and the others are saved. All or nothing would make one bad cell in 500 cost a second paste, with no red cell to go to.

## Speed

Scale 1, headless Chromium without a GPU, on 32 shared cores at a load of 80 to 130. Single runs, so only large differences count. Painting is CPU time.

| | at first | now |
| --- | --- | --- |
| 40 cells typed in a page that has grown to 900 rows | 13 s | 2.4 s |
| painting during 90 keys | 1,050 ms | 190 ms |
| undo of 800 refused rows | 21 s | 0.2 s |
| paste of 2,000 new rows | 3.3 s | 1.1 s |
| counting an SQL result of 18 million rows | 16 s | 1.4 s |

I guessed that redrawing every row after each save was the cost, and skipping unchanged rows gained a tenth. Then I blamed the pinned cells, and unpinning them gained
another tenth. A trace showed painting: the whole table was one layer, painted again for each character in the editor. Each row is now a layer. Rows further than a hundred
from the eye are empty lines, which alone took the 13 s to 5, and leaves row numbers and the scroll bar with no arithmetic to do.

## How it is tested

`e2e/sheet.test.js` and `e2e/tally.test.js` press real keys with saves held back. A seeded test makes 40 random edits, pastes and new rows in a table without a key, some refused,
undoes them to a clean status and redoes them. One test lost the start of a commit message, since the dialog opened only after the last save. After Ctrl+S those keys would have gone into a cell, so it now opens at once.
