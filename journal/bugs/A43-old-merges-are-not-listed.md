# A43: verify --merges listed no old merge in a survey that trusts names

**Found by** a tester of the merge's fixes, a model.

**How it showed.** 0.5.0 had made one count of two, and the new program said only `ok`.

**Cause.** Merges were made again only as part of proving names. My own test of the upgrade had used invitations.

**Fix.** An earlier release's merges are made again in any survey.

**Test.** `verify-lists-no-old-merge-of-equal-counts`.

**Cost.** `verify --merges` now takes time in such a survey too.
