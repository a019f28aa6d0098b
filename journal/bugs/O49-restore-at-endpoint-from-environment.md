# O49: a backup could not be restored on a server that a variable names

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** After `remote set` with the same URL, every command told the curator to put the variables back.
- **Cause.** `remote set` saw no new address, and so kept the finding that this remote was the home.
- **Fix.** `remote set` with a URL takes a changed variable for a new address.
- **Tests.** `restore-at-endpoint-from-environment-is-refused`.
- **Cost.** Such a `remote set` fetches once.
