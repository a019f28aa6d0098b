# When a file's row or column is the old one

A place, a label or a name used to be taken as proof. Each can pass to another row or column in plain use, so each now needs support.

## A repeat's rows

ODK and Kobo know a repeat's row by its place. A changed row was already taken for a new one. A row that looks unchanged is now new as well, if its submission was edited and one of these holds:

- The last download had a later row that looks the same, and a later row has changed or left.
- The source leaves some of its answers out.
- It has a private cell that this laptop can't read.
- It is nested in a row that is new.

A submission counts as edited if any of its answers has changed. ODK's `Edits` and Kobo's `_uuid` are among those, and change with every edit. A review state and a photo that arrives are not.

The import reads the download once to find these rows, and again if there are any (`internal/files/source_repeats.go`). The first try decided row by row. It could not see a later row's change, and a private cell had been kept before anybody knew that its row was another.

If a member is replaced by another with the same imported answers, only the ignored name differs. A digest of that name in the history would give it away, so the second rule doubts every such row.

## A source's columns and secrets

A heading belongs to the column that a standing download has fed. So a question that was rejected comes again, and one that two laptops added follows the column that their merge kept. A later column of the same name takes the user's word, since it may have another unit. Matching by name unasked was rejected for that reason.

What is private or ignored is recalled from every download in the history, whether it stands or not (`source_secrets.go`). While a download lacks such a heading, each new heading is asked about. Asking only on the night when it goes would miss a question that leaves in one version of the form and returns in the next.

## An export's labels

A row under a new key is asked about if most of its filled cells have changed too, and at least two. Under another row's key, all its cells must agree and one must be filled. Asking whenever a key and any other cell change was tried, and broke four tests of ordinary corrections. Asking whenever the only other cell changes broke two, in which a count was corrected with its key. So that is asked about if some table refers to this one, or if the cell is a text and no part of the key has stayed.

A new row may not take the key of a row that the file lacks, unless the import deletes that row. This holds only if some row has a label, since a file whose labels are all empty is matched by its keys.
