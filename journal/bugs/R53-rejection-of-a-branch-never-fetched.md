# R53: a rejection took unseen work from a branch that was never fetched

- **Found by** a model that followed a tester's lead.
- **How it showed.** Ben told the office his review branch's name, and then added to it. `review --reject` turned all of it down. `review --accept` chooses its branches in the same way.
- **Cause.** The head was compared with that of the fetch before, and a branch that this fetch lacked passed.
- **Fix.** Such a branch is taken only at the commit whose hash is in its name. Otherwise the command is refused once, and has then fetched the branch.
- **Test.** `rejection-takes-branch-that-was-never-fetched`.
- **Cost.** A script that rejects such a branch must fetch first.
