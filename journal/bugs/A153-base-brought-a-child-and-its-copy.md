# A153: the base of a tangle brought a child and its copy

- **Found by** a long sweep of the merge's model.
- **How it showed.** Ben reloaded the samples under new keys, and deleted their site. The answer `base` put the site and the original sample back, as the tangle showed. His copy then came back with the site.
- **Cause.** Copies were asked about only if the keeper had edited an original.
- **Fix.** They are also asked about if an original is in the tables.
- **Test.** `base-of-a-tangle-brings-a-sample-and-its-copy`.
- **Cost.** Each such copy gets a conflict row.
