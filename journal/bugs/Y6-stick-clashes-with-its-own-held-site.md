# Y6: a stick clashed with the crew's own held site

- **Found by** the tester of a season's work, a model.
- **How it showed.** The crew's new site waited at home. Back in camp, Cy's sync clashed with the visits that the others had made to it meanwhile.
- **Cause.** The commit that holds rows back reached the stick as a deletion.
- **Fix.** If work clashes on a carrier, its lander joins as few of the home's reviews as end the clash. See [built-on-held-work.md](../built-on-held-work.md).
- **Tests.** `stick-clashes-with-its-own-held-site` and `crew-works-on-at-its-held-site`.
- **Cost.** A trial merge for each such review, and only after a clash. That was not timed.
- **What is left.** A review that also has a true clash can't be joined, so the stick then clashes as before. That is B30, which `stick-clashes-with-a-held-site-beside-a-clash` shows.
