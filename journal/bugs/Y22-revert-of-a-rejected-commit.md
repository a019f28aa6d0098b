# Y22: reverting a rejected slip undid colleagues' later work

The tester of short stories, a model, found it. Ben later wrote what Ana's rejected slip had written, and her revert of the slip took that back.

The fix of [A14](A14-revert-took-back-a-later-value.md) asks there.

**Test.** `season/revert-of-a-rejected-commit-undoes-others-work`.
