# A visit on one screen

## The problem

A visit with three samples and six counts took about 15 clicks between three tables, and the counts' grid didn't say which site or day was being typed.
The Add row form was the quicker way, and it had stored wrong values three times (W17, W35, and a required reference that it kept and so shifted a row by one column). Its suggestions also lay over their own box.

## Options

| option | outcome |
| --- | --- |
| Mend the form, and nest forms | Not built. The form had its own keys, its own list of refused rows and its own rule for what stays. Each of its faults came from differing from the grid. |
| One outline, with every sample's counts in view | Not built. The grid's selection, blocks, paste and undo all assume one set of columns, so this is a second grid. |
| A page for one row, with an address of its own | Not built. Keys that are typed while a page is made have nowhere to go, and somebody who reads from paper doesn't wait. |
| The table's own view, with a grid for each foreign key beneath it | Chosen. The form is deleted, and **Add row** goes to the blank row. |

The visit of three samples and twenty counts now takes no click. `e2e/visit.test.js` types it twice: once against a prompt program, and once with every answer held back until after the last key.

## What makes it safe

- **The grids exist before their rows do.** The table's view reads the columns of all that lies beneath, so Alt+↓ moves the focus at once. The rest waits in the one queue of keys.
- **A new row refers to the row above as an object, and not by a value.** The key is read when the edit's turn comes, by which time the parent has been saved or refused. If it was refused, so is the child, which follows once the parent is corrected. Filling in a filter's value would have put those counts under the sample before.
- **Both keys land in a blank row.** I first meant Alt+↑ to go back to the selected sample. Then the next sample's stake overwrites this one's or begins a row, depending on whether Enter was pressed earlier.
- **Tab passes over the reference.** With the columns `species, sample, n`, the count 12 would otherwise be read as sample 12. Hiding the column would have shifted positions for paste, fill and copy, so it stays in view.

Two hazards showed only when I read the finished code. Undo is kept for each table, so Ctrl+Z beneath a new sample deleted the last count of the one before, out of sight. It is now refused.
And a count that waited for a deleted sample could follow the next row to take its place. Only a row that is yet to be added is waited for.

## Names

A label such as `Weir · 2026-05-01 · stake 3` is for reading alone, and a name is what typing may match. I kept them apart, since a label that could be typed would make `severn` pick the site that lies on the Severn.
`merriami` is told from `severn` only by its heading, so a column counts as a name if it is called `genus`, `epithet` or as its table is.

## A stopped program

Rows that were typed after the program had stopped lived only in the tab. Handing them to the next run had bred three bugs (W59, W65, W80), all because the old tab could go on changing them.

| option | outcome |
| --- | --- |
| The browser's storage | It belongs to a port, which changes with each run. |
| The same port and token for each run | Whoever took the free port between two runs would be sent the token by the old tab. |
| Block the keys when a poll fails | Up to 1.5 seconds late. |
| Hold one request open, and block the keys when it breaks | Chosen. Only the tab that has the focus holds one, since a browser opens six connections to a server at most. |

A row that is half typed at that moment can still be handed over. Since it can't change any more, the record of what was handed over, and when, is gone.
