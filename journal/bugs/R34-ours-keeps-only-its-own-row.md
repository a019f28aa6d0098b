# R34: `ours` keeps a site, and its samples still go

The tester of the fixes of holds, a model, found it. Ben's deletion of a site clashed with Ana's edit, and waited with its cascade. The curator took `ours`. The site stayed, and the samples went.

The behaviour is unchanged, since it was judged to break no promise:

- The merge deletes nothing by cascade. Ben's own statement deleted the samples, his commit shows that, and nobody else changed them.
- A review must end as a merge of the whole sync would, and that merge takes the deletions.
- The project's merge case 18 wants the old children gone after their parent is put back.
- No commit tells a cascade from a deletion by hand. An answer that brought the samples back would overrule, unasked, a deletion that Ben may have meant.

The manual was wrong to read as if the samples shared the site's fate. It now says that they don't, and how to keep them.

A curator can still be surprised. The cure would be a conflict row for each such child, which changes the merge and its model. That was not tried.
