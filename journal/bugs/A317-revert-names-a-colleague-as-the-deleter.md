# A317: a revert's conflict row named a colleague as the deleter

**Found by** the tester of field stories, a model. It has one root with [A322](A322-key-corrector-named-as-deleter.md), which has the account. The conflict row still shows NULL in the base for the count on which the answer's sides disagreed.
