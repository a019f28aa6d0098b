# O59: `verify` reported damage for a commit that was taken back

- **Found by** the tester of the fixes of the guards, a model.
- **How it showed.** Ben committed a cell whose photo he never had, and took that back. `verify` said that the photo was missing, for good.
- **Cause.** O3's fix gave the commit a debt, and `verify` counted every debt.
- **Fix.** A missing file counts only if a branch or a host still has a commit that owes it. The debt stays, in case the commit comes back.
- **Tests.** `undone-cell-without-a-file-is-called-damage`.
- **Cost.** A look-up in history for each missing file. Not measured.
