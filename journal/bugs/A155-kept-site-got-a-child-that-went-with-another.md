# A155: a kept site got a child that had gone with another (open)

- **Found by** a long sweep of the merge's model.
- **How it showed.** Cy moved a sample to the ford, and deleted the ford. Ana, who had not heard, deleted the weir. When the weir was kept, the sample was at the weir again.
- **Cause.** Any cascade beside the overruled one was passed over, whichever parent had caused it.
- **What failed.** The first try let a cascade stand if its parent was gone. By that rule Ana's stale cascade would have kept the sample from coming back with the ford. The second also asked that the child had been moved to that parent. It lost a row ([A190](A190-child-was-lost-though-both-parents-were-kept.md)), and was undone.
- **Test.** `kept-site-gets-a-sample-that-went-with-another`, which is expected to fail.

These stories of the model fail while A154 and A155 are open. They belong in `found.txt` once both are mended.

```
survey cascade; cy rehome sample1 2, delete site2; cy sync; ann sample site1; bob twice delete site1; bob sync; ann merge bob: all-ours
survey set-null; bob rehome sample1 2; bob sync; cy sync; ann reenter site1; cy replace site1 2; end: all-ours
survey deletes; bob sample site1; bob clear sample1 site; bob sync; cy reenter site1; cy review: all-ours; cy sync; bob rehome sample2 2; bob sync; ann review 1: all-theirs
survey cascade set-null plots child-key; ann sync; bob sync; bob rehome jar1 4; bob sync; ann edit site1, reenter site1; ann sync; bob reenter site1; ann swap site1 2; bob sync; end: all-theirs
```

The last fails in about half of its runs. With both fixes it failed in none of 30.
