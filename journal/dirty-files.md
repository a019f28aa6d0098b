# Dirty files, and descriptions

## The problem

In the data manager's trial, 300 bad rows stopped 74,528, and only 50 were listed. Captures named their visit by plot and day, which took a staging table. One unknown species stopped a form server's whole download.

## Run the import again

An import has about 25 questions and refusals that look at the whole file. Teaching each to do without some rows would have been 25 new cases. So the import stays all or nothing, and is run again without the lines that it has found bad. A bad parent's children are found by the next run. It stops after 50 runs, or at 200,000 rows.

| CPU seconds, one run each, on a busy machine | 10,000 rows | 1,000,000 rows |
| --- | --- | --- |
| clean | 0.21 | 4.3 |
| 0.4% bad, with `--rejects` | 0.34 | 10.5 |
| clean, with a `--lookup` among 5,000 parents | 0.27 | 8.8 |

Types, the decimal mark and the order of dates are still worked out from all rows. Otherwise they would change from run to run, and the corrected rejects might not fit.

Of two rows with one key, the first comes in. Leaving out both was the other option, but the reason names both lines, so nothing is chosen in silence.

## A file that can come back

Few rows may not show how their file spelled things. `1.234` from a German sheet would have come back as a fraction.

| option | fault |
| --- | --- |
| Write readable cells as an export would | Whoever repeats `--decimal comma` then gets 1234 for 1.234. |
| Write them as they were, and print the flags to use | Whoever doesn't read that gets the same. |
| **Write them as they were, and the spelling in the reasons' heading** | Chosen. It is right with the flags and without. |

A line with too few fields would come back padded, and pass. So it gets a cell under no heading, which stays bad until somebody empties it. CSV can't leave a member out, so JSON's rejects are JSON. `--replace` is refused, since a bad row would count as deleted.

## The way back

The first tests corrected each file of rejects and imported it once. Trying the other things that a person would do next found these, all with one root: the second import didn't know what the first had known.

| what was done | what happened | now |
| --- | --- | --- |
| A workbook's formula without a result, its 16-digit number or its `A-007` was rejected | As text each passed, uncorrected, and the table got "a formula that was never worked out" or `7` | Such a row gets the cell under no heading |
| An export came back with `NA` from R or `7` for `007`, and its rejects went into a workbook | Those came in as edits, unasked | Its rejects stay CSV. A workbook's respelled code gets that cell |
| A source's rejects were imported, and the source remembered `--replace` | All other submissions were deleted | A file of rejects never deletes |
| An export's rejects were imported, after its good rows had added one | The import asked, and its first answer took that row back | The rows that rejects lack say nothing |
| The first file was corrected and imported again, into a table without a key | Under 16 rows, or with many equal ones, the good rows came in twice | The laptop notes that it left rows out, and asks |
| The rejects were written to another folder than the photos | A photo of the same name there was attached | That is refused |

`--lookup` also dropped what it had found for a JSON object under `--update`, since the column that it fills counted as omitted.

## A form server

A bad submission is passed over whole, as if the download lacked it, which is a case that sources had already. Then the base lacks it too, and it comes again. That is the default from the second download on. In a first one, bad rows more likely mean a wrong flag.

Printing it was not enough, since nobody reads cron's output, and the server may drop it. So the download's record lists its key, and `status` shows that on every full copy. The reason stays out of the history, since it may quote a private or ignored answer.

Under `--replace` I first meant to spare just that submission's rows, by matching its key's text. A key that is stored in another spelling would then be deleted. Now nothing is deleted while any submission is bad.

## Descriptions

They are rows of `trail_rules` under IDs. In `Column` each would be a change of definition, which every merge compares.

The page draws a hidden column narrow, and doesn't remove it: its keys, pasting and undo all go by positions. A workbook offers only text codes to pick from. A list of UUIDs helps nobody, and a list of labels would need the import to look them up.
