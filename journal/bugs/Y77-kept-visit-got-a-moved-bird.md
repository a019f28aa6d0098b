# Y77: a kept frozen visit got a bird that a member had moved there

- **Found by** a tester of field stories, a model.
- **How it showed.** Ben moved a bird into an approved visit, and deleted the visit. The curator kept the visit, and the bird landed in it.
- **Cause.** Only a child that ours lacked, or had frozen already, was held against the rules.
- **Fix.** A child whose key or references would change is judged both where it is and where it would go. If a rule holds either, it comes back as ours has it, and a conflict row asks. A new key gets one conflict row for the whole row.
- **Tests.** `kept-visit-gets-a-bird-that-was-moved-in` and `kept-visit-asks-about-each-hidden-move`.
- **Cost.** One more question for each such move. The look-ups for each child in a guarded survey were not timed.
