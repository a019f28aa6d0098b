# S63: a mailed sheet's new row overwrites a colleague's count

- **Found by** a model that checked the manual's caveats on the program.
- **How it showed.** Ana added a row with 20 mayflies. Ben added the same key to a mailed CSV export, with 9 and the same method. The import exited 0 with no question, and the count was 9. 0.3.0 does the same.
- **Cause.** The import asked only if such a row would overwrite a value other than a count, as [S31](S31-mailed-new-row-overwrites-colleagues.md) says. One equal cell was enough for the file to pass as a later version.
- **Fix.** A count is a value like any other there. `TestAFileThatUndoesNothingIsTaken` had such a row among its harmless ones, so that row has moved to a test which demands the question.
- **Tests.** `mailed-new-row-overwrites-colleagues-count` and `TestACountInARowThatTheFileMayNeverHaveHadIsAskedAbout`.
- **Cost.** One more question, for a mailed copy that corrects a recent row's count and has no other sign of its age.
