# G27: `log` marks the merge of a new member who has no work yet

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** She landed a colleague's work, and her merge was `(unproved)` until her own first work landed.
- **Cause.** A laptop doesn't join while it has nothing of its own to send.
- **Open.** `new-members-merge-is-marked-unproved` shows it. No fix was tried.
