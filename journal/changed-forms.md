# A form that changes, and a project that moves

A model read the exporters of ODK Central and Kobo, and wrote downloads as those would. No form server was run, so all that this says of the servers is from their source or from public reports, and the expected results are model-labelled. On 0.6.0, three such downloads lost or doubled rows with exit 0, and six stopped the feed or left out its photos.

## An unedited submission loses nothing

A server exports old submissions through the form's present version. A repeat that had moved into a group lost all its old rows. A new choice or a late photo's address filled a cell of an old row, which then counted as another person's, and clashed with its correction.

| option | result |
| --- | --- |
| Know each habit: moved repeats, split choices, `_URL` | Not taken. A question that moves into a group under the same heading is the same fault, and had no script. |
| Believe the server's mark, `Edits` or `_uuid`, in everything | Not taken. If a server ever edits without changing it, a correction lands on the member who moved up. |
| Believe it only while no filled cell has got another value | Chosen. Such a submission keeps its rows and answers, and a cell that is filled makes no new row. |

A lacked answer leaves the base, as [after a renaming](what-a-download-says.md), so a later edit of that submission doesn't empty it. A lacked row stays in the base, so it is the same row if `deletedFields=true` brings it back.

The mark says nothing of a repeat that missed a download, or some of whose last one was rejected. Each download therefore records which repeats it came without.

Without a mark, rows stay if the repeat now has only other paths, and the import asks if it is empty. For a while a single row went unasked, since an edit in `TestODKsZip` removes the only one. But a repeat with one row in all the survey then lost it if it moved. So that is asked about too. For a while the row also went if its submission had been edited in the same download, which says nothing of the repeat. So a repeat that becomes wholly empty now never loses a row unasked.

## A repeat is known by its path

Central numbers namesakes as `member~1` and `member~2`, and the numbers change with the form. A file now goes into the table whose keys have had its path. Joining all namesakes was rejected, since two groups may each have a repeat of that name. Asking every night was rejected too. So a new path beside an earlier namesake asks once, and the rows' keys remember the answer.

## Keys that change their meaning

A Kobo project that moved kept its `_uuid`s and got new `_id`s, so every row came in twice. Where the numbers overlapped, one household overwrote another. Now each changed row is looked up by the server's IDs, whatever the table's key is.

| way on | result |
| --- | --- |
| Refuse, and name a new source | Not taken. Deleted test rows would come back, and each correction would clash. |
| Translate the new keys to the old ones for good | Not taken. The new server's numbers would reach the old ones. |
| Give the draft moved rows, as an export's labels do | Not taken. Each row that the office had deleted would clash with its move, and a repeat's rows would skip the test for another person. |
| Change the keys of the tables and of the last download first | Chosen. The import that follows is an ordinary one. |

That change is recorded as a download of its own. Otherwise an aborted merge would keep the tables' new keys and forget the base's, and a second answer would swap overlapping keys again.

I expected an edit that was made offline to follow its row. It waits for review, as [beside any new key](../docs/keys.md#a-corrected-key), so the guide says to sync first.

Without `_uuid`, equal submission times raise the question, but move no row, since two submissions may share a second. With neither, nothing shows a move. A submission that was both moved and edited has no ID in common with its old row unless the export has `meta/rootUuid`, so the question counts those that were not found.

## The smaller ones

| what the server does | the rule |
| --- | --- |
| Kobo writes an answer that starts with `=` as a formula. | In a source's Kobo sheet, a formula without a result is that text. Elsewhere it is still refused, since a script may have meant it. This was also run on a file from XlsxWriter 3.0.2, the library that Kobo uses. |
| Kobo's photos lie in a folder for each submission. | A photo comes from its own submission's folder. One from another folder is taken only if no other file or cell has its name, and no listed submission has that folder. |
| A question is named `key`. | It goes into `key_answer`, as one named like any other of the server's columns does. |
| REDCap leaves two parts of the key empty in a record's own row. | They become `''` and 0. |

## Cost

A second download of 101,000 submissions with 303,000 members took 4.2 s of CPU, against 3.4 s on 0.6.0. That is one run of each, on a busy machine.
