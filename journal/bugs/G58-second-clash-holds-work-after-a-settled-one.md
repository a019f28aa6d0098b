# G58: a second clash holds the work that follows a settled one (open)

- **Found by** the tester of the fixes of restores and carriers, a model.
- **How it showed.** A sync had one clash that was settled on the stick, and a new one at home. Both waited, and so did the crew's later work.
- **Cause.** A sync travels inside the tip that settles it only if that has no clash at all.
- **Tests.** `second-clash-holds-work-after-a-settled-one`, which is expected to fail.

No fix was built. Sent inside that tip, the new clash would wait under the name of whoever settled the first.
