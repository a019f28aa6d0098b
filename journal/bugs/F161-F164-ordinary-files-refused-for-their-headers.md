# F161 to F164: ordinary files were refused for their headers

**Found by** the tester of the file readers, a model. The fixes of F120, F127 and F128 caused all four. Undoing those was rejected, since they ended a loss of rows.

**Only F162 is mended.** The fixes of F161, F163 and F164 in this table lost or misplaced rows, and [were undone](F200-F208-codes-and-headers.md). Those three bugs are open.

| bug | how it showed | cause | fix that was tried | script |
| --- | --- | --- | --- | --- |
| F161 | `Observers:,Ana,Ben` was refused if a row had a blank. | It was compared with each row, and a blank resembles anything. | `standsOut` compares a cell with all the values of its column. | `observers-above-the-header-are-refused-if-a-row-has-a-blank` |
| F162 | `# 2026-05-01, logger 7` was refused. | A hash and a digit always made a row's number. | A date is no such number. Nor is `# 7` in a line that is spaced unlike the rows. | `comment-that-starts-with-a-date-is-refused` |
| F163 | The title `Species`, with a subtitle, was refused. | One word that names a column counted as a header. | It counts only if it is the header's first name to the letter, and has a lone value below it. | `title-of-one-word-is-refused-as-a-header` |
| F164 | A row whose cells are all names of columns was refused, even in the table's own export. | Any such row counted as a second header. | A row that the table already has is a row. | `stored-row-of-column-names-is-refused-as-a-header` |

`TestNoRowIsLostOrMisreadBesideAHeader` has more files on either side of these rules. Each file that is still refused comes in with the flag that its error names.

The same tester's F165 was thought to be perhaps intended. No description of it was kept, so it could not be repeated.
