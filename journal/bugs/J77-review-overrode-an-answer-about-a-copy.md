# J77: a review overrode a curator's answer about a contractor's file

**Found by** a tester of the fixes, a model.

**How it showed.** One curator kept 5 against a copy of a linked file. Another took a held 7 there, which landed with no conflict row. No release had it.

**Cause.** [B70's fix](B70-answer-to-a-file-clashed-with-a-decision.md) took every answer about a linked file for an edit, though a copy has somebody else's values.

**Fix.** A commit names the laptop's own file if that clashed, and only answers about that are edits.

**Test.** `review-overrides-a-curators-answer-about-a-file`.

**Cost.** One field in such a commit.
