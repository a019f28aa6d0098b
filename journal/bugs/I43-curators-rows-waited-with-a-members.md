# I43: a curator's edit of a frozen row waited beside a member's commit

- **Found by** a model, among the project's known issues.
- **How it showed.** Her sync had a member's edit of a free row in the same table, and her own correction was held.
- **Cause.** A breach counted as the member's if the member had written anything in its table.
- **Fix.** A row that only curators edited is left out of frozen rows, locked columns and `most-rows`.
- **Test.** `curators-edit-of-frozen-rows-waits-beside-a-members`.
- **Cost.** A backlog with a breach and both kinds of author is read once more.
- **Left.** Her rows still wait if the backlog moves rows, changes a definition, or has a hold or a member's merge. Keys then don't say who wrote a row. That is A133, which `curators-edit-of-frozen-rows-waits-beside-a-new-key` shows.
