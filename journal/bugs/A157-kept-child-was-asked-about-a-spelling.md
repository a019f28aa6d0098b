# A157: a kept child was asked about a site that nobody had written

- **Found by** a long sweep of the merge's model.
- **How it showed.** Ana moved a sample. Ben changed its old site's code, deleted that site, and respelled it while this waited. After `ours`, a conflict row offered the old site as his, and `theirs` undid her move.
- **Cause.** His reference was given the parent's present spelling, and the base's kept its own, since that still named the parent. The difference counted as his edit.
- **Fix.** Such a reference is spelled as the base's, if both name one parent.
- **Test.** `kept-sample-is-asked-about-a-site-that-nobody-wrote`.
- **Cost.** The base's row is decoded once more.
