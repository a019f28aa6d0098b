# Y96: an archive with a reference was taken for a child table

- **Found by** a tester of the fixes, a model.
- **How it showed.** A site was moved to a table that names its successor. Keeping a stale addition left it in both.
- **Cause.** The fix of B52 turned the search for copies off in any table that refers to the original.
- **Fix.** A row there with the parent's key and all its values is a copy. Leaving a made-up key out of that brought B52 back. A child may have those by chance, so an answer deletes it only if one commit made it and deleted the parent.
- **Tests.** `archive-with-a-reference-is-taken-for-a-child-table`.
- **Cost.** After a move in two commits a stale deletion is asked about, but a kept edit still leaves the copy (Y110).
