# A106: a held reference clashed with a key that was changed and put back

- **Found by** the tester of kept rows, a model.
- **How it showed.** Bob's move of a sample to another site waited. Ann corrected the old site's code, and put it back. The review asked about the sample's site, which nobody else had written.
- **Cause.** The search for rewritten cells counted a cascade as a write.
- **Fix.** A reference is not written by a commit that changes its parent in the same way, under `ON UPDATE CASCADE`.
- **Tests.** `held-reference-clashes-with-a-key-that-was-put-back`. `held-reference-clashes-with-one-that-was-typed-back` shows that a typed one still asks.
- **Cost.** Such a commit's changes to the parents are read once more. That was not timed.
