# Y7: one held row held all of a crew's later work

- **Found by** the tester of a season's work, a model.
- **How it showed.** Ben corrected Ana's count on a stick, and that cell clashed at home. All that the crew did from then on waited.
- **Cause.** A join would have erased Ana's held value, so G2's fix had the sync wait whole, and with it every sync that built on it.
- **Fix.** Her review stays, and his sync is split beside it. See [built-on-held-work.md](../built-on-held-work.md).
- **Tests.** `one-held-row-holds-all-the-crews-later-work` and `sync-over-a-held-note-goes-on-on-its-branch`.
- **Cost.** The lander reads the edits since each review that a backlog bears on. That was not timed.
