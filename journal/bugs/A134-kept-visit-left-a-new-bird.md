# A134: a kept frozen visit left a member's new bird without it

- **Found by** the developer of [Y78's fix](Y78-kept-visit-got-a-relinked-bird.md), a model.
- **How it showed.** Ben had not heard that a visit was approved. He added a bird to it, and deleted it under `SET NULL`. Turning that down left the bird without a visit, and didn't ask.
- **Cause.** The rule held only the emptied reference of an older bird. Deletions were undone only if a rule held a deletion.
- **Fix.** The parents of such a child count as held, like those of a deleted one.
- **Test.** `kept-visit-leaves-a-new-bird-without-it`.
- **Cost.** The curator is asked about his new children and edits of that parent, as if he had heard.

One variant showed an older bug, [G180](G180-theirs-kept-a-free-visit.md).
