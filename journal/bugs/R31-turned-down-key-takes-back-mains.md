# R31. A review showed a key as its author's that he never chose

**Found by** the tester of the operator's tools, a model, from a seed of the model's sweep.

**How it showed.** The office and Bob both made `tag` the key, and a rule held Bob's change. Cy, who had once taken that table whole, turned his change down. She then got a conflict row
whose theirs was the old key, under Bob's name. Taking it gave everybody the old key.

**Cause.** A review leaves a rule's rows out by merging a commit that takes them out. That commit follows only the branch, so it looked like a rejection made without knowing of Cy's answer, and the two were set against each other.

**Fix.** The commit that the running review makes meets no decision of ours, unless ours has chosen to have that very work.

**Test.** `turned-down-key-takes-back-mains-key`.

**Cost.** None.
