# T80: a refresh by 0.5.0 noted too little

The tester of the operator's tools, a model, found it. [T81](T81-fixes-that-need-a-record.md) has its cause.

**Tried.** A file that 0.5.0 wrote last was treated as one that has lost its spots. That passed `old-refresh-of-a-remade-column-is-forgotten`, but an ordinary edit of a file that had never been refreshed became a conflict row.

A column's earlier ID could be read from the file's first catalog. That would mend the script's case alone, of five, so it was not built.

**Fix.** The first trial, but [only for a file that 0.5.0 has refreshed](../linked-files-wait.md).
