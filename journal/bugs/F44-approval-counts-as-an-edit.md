# F44: an approval counted as an edit

**Found by** the tester of the clients, a model. An approval in Central's OData replaced a submission's private cells, and clashed with the office's correction.

**Cause.** The list of the server's own headings had only some of those in its CSV files.

**Fix.** All the server's columns are bookkeeping, except the one that marks edits. See [the rule](../what-a-download-says.md).

**Test.** `approval-in-odata-replaces-private-cells.sh`.

**Cost.** None.
