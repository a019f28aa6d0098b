# G117: an approval warned of an edit that was held

- **Found by** the tester of the guards, a model.
- **How it showed.** A curator carried her approval home with a member's later edit. She was told that others had changed the rows, which were as she had seen them.
- **Cause.** Her head, with that edit in it, was taken for what she had approved.
- **Fix.** Her own last commit is.
- **Tests.** `approval-warns-of-an-edit-that-was-held`.
- **Cost.** None.
