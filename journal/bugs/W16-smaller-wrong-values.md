# W16: smaller wrong values in the page

**Found by** a tester of the page, a model. Several things that were typed or pasted were stored as something else, with no word.

**Cause.** Each fitted its column under a reading that the person was unlikely to mean.

**Fix.**

| case | now |
| --- | --- |
| `14:30-15:30` in a `TIMESTAMP` | It is refused if it has no seconds, and its offset is past 12:00 or later than its time. Stored values are read as before. |
| A day as a `TIMESTAMP`'s filter | It means the whole day. "Is not" is refused. |
| `+3` over an `INTEGER` | It is refused. |
| A pasted part of a parent's name | It is refused. Only a typed one is completed. |
| `y` and then `n` in the form | The page handles both keys, where the browser searched for "yn". |
| A photo that is pasted over several columns | It goes into the selected one. |
| An empty cell that is pasted | It empties the cell. |
| Clearing a refused new row | The row is forgotten. |
| A key with a space around it | It is refused. |
| Ctrl+S in a dialog | A message says that it did nothing. |

**Test.** In `internal/ui/e2e/doubtful.test.js`, all tests, and the last of `unsaved.test.js`.

**Cost.** `08:00-09:00` needs its seconds to mean an offset.

**Random values in a script.** A script runs once for its preview and again when it is saved, so `random()` saved other values than were shown. Both runs now draw `random()`, `randomblob()` and `uuid()` from one seed, also in defaults. To keep the trial's tables instead would have needed the writer's lock for as long as the preview is open. The time and a made-up integer key are still those of the second run. `TestAScriptSavesTheRandomValuesOfItsTrial` and `internal/ui/e2e/random-script.test.js` show it. The cost was not measured.
