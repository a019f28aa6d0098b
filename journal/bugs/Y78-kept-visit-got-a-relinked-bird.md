# Y78: under `SET NULL`, a kept frozen visit got a member's new bird

- **Found by** a tester of field stories, a model.
- **How it showed.** Ben added a bird to an approved visit, and deleted the visit. Turning that down linked the bird to the visit.
- **Cause.** A reference that went back was never held against the rules.
- **Fix.** It is judged as a move, as in [Y77](Y77-kept-visit-got-a-moved-bird.md), and gets a conflict row for its cell.
- **Tests.** `kept-visit-gets-a-new-bird-that-was-set-null` and `kept-visit-asks-about-each-hidden-move`.
- **Cost.** One more question for each such child.
