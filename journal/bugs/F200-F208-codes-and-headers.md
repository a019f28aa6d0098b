# F200 to F208: the fixes of codes and headers broke other files

**Found by** the tester of the fixes of files, a model. One commit made all nine. The scripts are in `testdata/faults/clients`.

## A formatted number was taken for a word

| bug | how it showed | script |
| --- | --- | --- |
| F200 | Counts under `0 000` made a `TEXT` column, whose sum was wrong. | `workbooks-spaced-thousands-become-text` |
| F201 | A sheet with no header lost its first row. | `first-row-with-a-dashed-code-is-taken-for-the-header` |
| F202 | A title above dashed codes was refused. | `title-above-dashed-codes-is-refused` |
| F203 | An export that was only given such a format was refused. | `export-with-a-spaced-format-is-refused` |
| F204 | `--null 9999` missed a cell shown as `99-99`. | `null-misses-a-number-that-is-shown-with-a-dash` |

**Cause.** The fix of [F190](F190-code-lost-its-dash.md) made every such cell text, with a mark that only two of its readers knew.

**Fix.** The cell is again what it was before that fix. It carries the shown form in `Cell.Shown`, which only a `TEXT` gets, after the check for no value. Spaces alone divide thousands and make no code, unless the format starts with a literal zero.

The fix of T151 lost a first row in the same way, under a format with a literal zero. So a cell with a shown form counts as a number in the search for the header. `first-row-with-a-literal-zero-is-taken-for-the-header` shows it.

**Cost.** A new column whose codes all lack a first zero, such as `12-34`, is an `INTEGER` unless `--type` says otherwise. A postcode under `000 00` keeps its zeros, but not its space. A cell takes 16 more bytes while it is read, and the time for that was not measured.

## Three fixes of refusals are undone

| bug | how it showed | cause | script |
| --- | --- | --- | --- |
| F205 | Observers above results such as `<0.1` were refused. | F161's fix needed a column that differs throughout. | `observers-above-results-below-a-limit-are-refused` |
| F206 | A list that starts with `#1` was dropped above a wider file. | F163's fix took its heading for a title. | `joined-list-is-lost-if-it-starts-with-a-hash` |
| F207 | A joined file came in with its columns swapped. | F164's fix forgave a second header that the table had as a row. | `second-header-passes-once-the-table-has-one` |
| F208 | `#A1,lost,flooded` above the header was dropped. | F161's fix passed over the blanks in its column. | `row-above-the-header-is-lost-if-another-has-a-blank` |

**Fix.** [Those three fixes](F161-F164-ordinary-files-refused-for-their-headers.md) are undone, since a lost row is worse than a refusal that names a flag. No narrower rule was built: F161's file and F208's have the same shape, and any other rule would have been one more guess.

**Cost.** F161, F163 and F164 are open again.

**Limit.** A row such as F208's is still passed over with a note if every row below has a number where it has a word, as it was before these fixes.

## F220 to F225

The tester of the last fixes, a model, found six regressions in the fixes above and in Y160's.

**F221 and F222.** Counting every cell with a shown form as a number lost a row of words above dashed codes. Only a cell whose format writes its own zeros counts now, so the search for the header sees numbers where it did before these fixes. **F220.** `--null` is compared with the shown form too. Their tests are `row-above-the-header-is-lost-above-dashed-codes`, `first-row-of-words-above-dashed-codes-is-taken-for-the-header` and `null-misses-a-code-as-it-is-shown`. No cost was seen.

**F223, F224 and F225 are open,** and only refuse or ask. Headings ignore the shown form (F223). A code with a first zero is a word, and one without is a number (F224). Y160's fix doubts a missing row after any change of definition (F225). No cure was tried.
