# H68: rejected rescued work landed if its author pushed again

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Ben's push to `main` was cut short, the manifest was lost, and the curator rejected his rescued commit. He pushed again, and it landed. So it did if he synced a later side branch with a stick, and then `main`.
- **Cause.** Only a sync looked for such rejections. And after a cut push, the laptop had no sign that the commit was made for `main`. It was never released.
- **Fix.** A push to `main` is refused if a sync would bring a rejection along. A laptop notes its last push to `main` that had a pack, and after a recovery that counts as the lost `main` does.
- **Tests.** `rejected-rescued-work-lands-by-a-push` and `cut-push-and-side-branch-undo-a-rejection`.
- **Cost.** One more write on the laptop for such a push. On a host with such rejections, a push to `main` fetches first.
