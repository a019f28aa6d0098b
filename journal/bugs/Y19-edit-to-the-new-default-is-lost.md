# Y19: an edit to the new default lost to a deletion

- **Found by** the tester of short stories of field work, a model.
- **How it showed.** The default of a new column went from net to grab, and Ben corrected a sample to grab. Ana, who lacked the column, deleted it, and it went unasked.
- **Cause and fix.** Those of [Y18](Y18-reverted-deletion-gets-a-later-default.md). The base was given grab, so Ben's row looked unchanged.
- **Tests.** `edit-to-the-new-default-loses-to-a-deletion`, and `defaults.story`. An older story demanded that the untouched row clash, which is the other half of this bug.
- **Cost.** As for Y18.
