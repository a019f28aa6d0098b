# I3: a later save on another laptop keeps an edit that it took back

**Found by** the project's own list of known issues. Ana imports a save of an export that makes 111 into 666. Before they sync, Ben imports a later save that has 111 again, and another edit. The 666 stays.

**It is [a stated limit](../../docs/files.md#limits),** since no rule can end it while two copies of one export merge with no clash. Take two stories, each with one export of the cells A and B.

| story | Ana's file | Ben's file | the right result |
| --- | --- | --- | --- |
| One file, saved twice | A is edited. | A was put back, and B is edited. | A is as it was, or clashes. |
| Two crews' copies | A is edited. | B is edited. | Both edits land, with no clash. |

Ben's file has the same bytes in both, since a CSV file keeps no trace of an edit that was undone. Its name and its time may be the same too. So are Ana's file, the commands and the histories. A program gets the same input in both stories, and so gives the same result, but no result is right for both. Nor can it ask Ben only in the first: his laptop has not heard of Ana's import, so it would have to ask at every import of an export.

**What was tried.** [A clash in the merge](../labels.md#two-saves-on-two-laptops) ended the first story and broke the second, so it was undone. A second try of 43 lines, [labels-two-saves-clash.patch](../labels-two-saves-clash.patch), did the same: it broke `two-copies-on-two-laptops-merge`. A workbook's own dates don't help, since they order two saves and don't say that one came from the other.

**What does work.** If Ben syncs first, his import asks. It also asks if he has only fetched her import, or that waits whole for review, which went unasked up to 0.6.0. A linked file logs both steps, so there the edit clashes.

**Tests.** `later-save-on-another-laptop-keeps-the-edit.sh` holds the stated behaviour, and `later-save-after-a-fetch-keeps-the-edit.sh` the question after a fetch.
