# Q19: an Editor that was used after Edit lost its writes

**Found by** the tester of the operator's tools, a model.

**How it showed.** `Insert` returned nil, and the row was never saved.

**Cause.** Nothing closed the editor.

**Fix.** Every call goes through `Editor.do`, which refuses once `Edit` has returned.

**Test.** `editor-used-after-edit-loses-its-writes`.

**Cost.** None.
