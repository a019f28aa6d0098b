# T86: a download refilled a cell after 0.5.0 had taken a renamed question

**Found by** the tester of the operator's tools, a model.

**How it showed.** As F70: a false 999 that the office had emptied came back in silence.

**Cause.** 0.5.0 took the missing answers for emptied ones, so their return looked like an edit on the server.

**Fix.** The import asks, and names the first such rows, if a column that has changed its heading gets back answers which a download of 0.5.0 lacked. To count them as spared was rejected, since those that only 0.5.0 had emptied would stay empty in silence.

**Test.** `old-download-refills-an-emptied-cell`.

**Cost.** One question, which `--same-as refilled` answers. The user then empties again what should be empty.
