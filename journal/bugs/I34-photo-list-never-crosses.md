# I34: a long list of photos never crossed a narrow link

**Found by** the project's own records, and shown by the tester of size and bad links, a model.

**How it showed.** A list of 4,000 photos that was planned on a good link needed 12 unbroken seconds on a narrow one.

**Cause.** A later command went on with the old plan.

**Fix.** A plan of which the host has nothing is dropped, and the photos are planned for the present link.

**Test.** `photo-list-never-crosses-a-narrow-link`.

**Cost.** None.
