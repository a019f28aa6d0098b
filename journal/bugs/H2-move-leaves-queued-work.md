# H2: moving the home left saved work in the old queue

- **Found by** the first pass of testing, a model.
- **How it showed.** A laptop was closed at `saved`, the home was moved, and the new home lacked its row.
- **Cause.** The move copied only refs.
- **Fix.** It refuses while the old home has queued or unread entries, and its deciding swap fails if anything was saved since the copying.
- **Tests.** `moved-home-leaves-saved-sync-behind`, and `TestWorkThatIsSavedDuringAMoveIsCopiedAndJudged`.
- **Cost.** A home that gets work without a pause can't be moved. Not measured.

[Moving the home](../moving-the-home.md) has the design.
