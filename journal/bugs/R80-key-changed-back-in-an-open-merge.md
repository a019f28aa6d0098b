# R80: `theirs` dropped a typed value if the table's key was changed and changed back

A tester of the fixes of holds, a model, found it. The fix of R72 was incomplete.

**How it showed.** In an open merge the curator retyped the key, added a row with a note, and retyped the key back. `theirs` for the dropped column then took the note in silence.

**The cause.** The list of edits was doubted only while the table had another key. The entries made meanwhile had that key's bytes, and were trusted again afterwards.

**The fix.** An edit under another kind of key leaves a mark for its table in the list, and the doubt stays until the merge ends.

**Test.** `reviews/their-drop-takes-a-value-after-a-key-is-changed-back`.

**Cost.** One more look-up in the list for each row that an answer changes. That was not measured.
