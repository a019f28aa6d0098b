# G27: `log` marks the merge of a new member who has no work yet

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** She landed a colleague's work, and her merge was `(unproved)` until her own first work landed.
- **Cause.** A laptop doesn't join while it has nothing of its own to send.
- **Fix.** The lander and the audit pass a lander's merge that comes out alike when it is made again, whoever made it. `log` now does so too.
- **Test.** `new-members-merge-is-marked-unproved`.
- **Cost.** `log` makes each such merge again if no key proves it. Not measured.
