# G110: a download was sent plain, though its column was sealed before the commit

- **Found by** the tester of the guards, a model.
- **How it showed.** A curator imported a download, made its new column private, and committed. Every clone had the plain values.
- **Cause.** A commit keeps the download as it came, and checked only that each of its columns still showed a value.
- **Fix.** That check also refuses a download that brought plain values for a column which is now private. Sealing the stored download was rejected, since its cells would differ from the table's and pass for the office's edits.
- **Tests.** `download-is-sent-plain-though-sealed-before-the-commit`.
- **Cost.** The download must be imported again, with the column's type.
