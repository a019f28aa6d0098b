# L25: `undo` of a merge dropped a correction of a change that both sides had made

**Found by** the tester of the fix of [L24](L24-undo-drops-a-correction.md), a model. Ana and the office had entered the same wrong sample. She deleted it after a pull and ran `undo`, and her next sync brought it back.

**Cause.** The trial merge had the merge's first parent as its base, and so didn't see what both sides had done alike.

**Fix.** It merges the second parent from the true base. A merge of many, or one with several bases, is still tried from its first parent.

**Test.** `core/undo-of-merge-drops-correction-of-an-equal-change`.

**Cost.** Not measured.
