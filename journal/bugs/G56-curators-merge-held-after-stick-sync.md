# G56: a curator's `merge stick/main` was held if she also synced with the stick

- **Found by** the tester of the fixes of restores and carriers, a model.
- **How it showed.** The change that she had accepted waited at home, also if the stick had later work, or a member carried her merge.
- **Cause.** An accepted sync stayed in the cargo if any other built on it, even her own merge. Only the laptop's own merges counted.
- **Fix.** Any curator's merge from a carrier takes the place of the syncs that it accepted, and goes before those that build on them.
- **Tests.** `curators-merge-is-held-after-a-sync-with-the-stick`, `curators-merge-is-held-beside-later-work` and `curators-merge-is-held-if-a-member-carries-it`.
- **Cost.** None was measured.
