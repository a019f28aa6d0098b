# Y121: a deleted row lived on in an archive that refers to its table

- **Found by** a tester of the fixes, a model.
- **How it showed.** A retired site's successor was filled in later. A stale deletion of the site landed unasked, and the copy stayed.
- **Cause.** In a child table, a copy that no answer might change was not even asked about.
- **Fix.** A row with the parent's key is reason to ask. Integer keys meet by chance, so such a row must also have the parent's values, now or as it was inserted.
- **Tests.** `deleted-row-lives-on-in-a-child-archive`, and `copies.story`.
- **Cost.** Equal deletions wait beside a child that has the parent's key by chance. A copy under another key is still not found in a child table, since it looks just like B52's visit.
