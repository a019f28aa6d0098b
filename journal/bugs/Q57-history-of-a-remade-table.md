# Q57: the history of a remade table or column lacked the loss

- **Found by** the tester of the clients, a model.
- **How it showed.** Old rows were never deleted, and a row's last version had a dropped column's value.
- **Cause.** A commit that lacks the table or the column gave no version.
- **Fix.** The commit that drops a table deletes its rows, if a later one makes it again. One that drops a column empties it, if today's column is only its namesake. Listing every drop was rejected, since a merge may have kept what one side dropped.
- **Tests.** `history-never-deletes-the-rows-of-a-remade-table` and `history-ends-with-the-value-of-a-dropped-column`.
- **Cost.** The snapshots around such a drop are built.
