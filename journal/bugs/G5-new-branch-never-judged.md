# G5: a branch that the host lacked was never judged

- **Found by** the first pass of testing, a model.
- **How it showed.** A revoked laptop deleted a branch and made it again under the curator's name, or shared a tag.
- **Cause.** The rules were those of the branch's head, and a new branch has none. Deletions and tags passed no check.
- **Fix.** The members of `main` judge what a new branch or tag adds, for a lander and for a push. Deleting a branch and sharing a tag take an admitted laptop. Every push and deletion passes one gate before each swap, which goes by the manifest that was just read. A batch for any branch is made again if `main` moves.
- **Tests.** `new-branch-takes-forged-work`, `revoked-laptop-deletes-branch` and `revoked-laptop-shares-tag`.
- **Cost.** A push to the home first fetches, if its `main` has moved. Not timed.
