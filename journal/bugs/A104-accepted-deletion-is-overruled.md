# A104: a site that is kept after its deletion was accepted lacks the work that this overruled (open)

- **Found by** the tester of kept rows, a model.
- **How it shows.** Cy's 5 herons and new sample land. A curator accepts Ann's stale deletion of the site, whose conflict row shows the 15 herons and names the sample. She later takes Bob's stale 1 heron, and gets 11 herons and no new sample.
- **Cause.** Only Ann's commit counts as the row's ending. Cy's work went by the curator's answer.
- **Test.** `site-kept-after-an-accepted-deletion-loses-landed-work`, which is expected to fail.

We tried counting the review as a second ending. The script and five variants of it passed. But the model holds that what an answer has overruled stays gone, and failed this story, so the change was dropped:

`survey; cy add site1; cy sync; ann delete site1; ann sync; office review: all-theirs; office sync; bob add site1; bob sync; office sync; office review: all-theirs; office sync`

That is the script's story with the script's answers, so no program can satisfy both. A second question about Cy's work was not tried.
