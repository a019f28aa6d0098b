# F40: an older download undid a newer one

**Found by** the tester of the clients, a model. Monday's download went in over Tuesday's with no question, if the form had a private column.

**Cause.** Rows were compared by their sealed cells. The fix of I13 seals an edited submission again, so no such row matched an earlier one.

**Fix.** `hashOfValues` compares what the cells hold. See [the rule](../what-a-download-says.md).

**Test.** `older-download-undoes-a-newer-beside-a-private-column.sh`.

**Cost.** A reader opens the private cells of all earlier downloads on a night that adds no row.
