# Telling a program's damage from an edit

In a returning export, every difference used to be an edit unless `respell` knew it as some program's habit. That list can't be complete, and each entry can swallow a real edit. `internal/files/reshaped.go` adds a test that knows no program.

A program treats all cells of one form alike, and a person picks among them. A form is a value's size and marks, such as "a real above 1 with three decimals". The import asks in two cases:

- No cell of a form is unchanged, and at least half were changed mechanically. That means by a power of a thousand, by cutting a time short, by swapping the day and the month, or into digits with other marks.
- A cell has lost digits, while an unchanged one in its column has as many. A program would have cut both.

## Options

| option | result |
| --- | --- |
| Ask if most of a column has changed. | It asked in 326 of 600 ordinary edits, and broke nine scripts. |
| Ask if all cells of one form have taken one other form, whatever their values. | It asked in 3 of 600, missed damage to a single cell, and broke a script and a test. |
| Ask only if the new value follows mechanically from the old. | This is the rule. It finds a single number or time too, and no older test changed. |

The second trial also deleted `shortened.go`. It stays, since it finds a rounded column even in a file without labels or keys, whose rows can't be paired.

## What is left

A person who rounds the only long number of a column still gets just a note, since a spreadsheet saves the same bytes. An encoding that writes `l` for `ł`, with no question mark anywhere in the cell, passes for an edit.

## Checks

`TestAProgramThatMisreadsAColumnChangesNothingUnasked` damages 80 seeded exports. `TestOrdinaryEditsAreSeldomAskedAbout` wants questions in under 1% of 300 runs, half of which refill a column. `.ci/round-trips` passes seeded tables through LibreOffice in three locales, and through pandas with its defaults.

The first option [has since become a rule](rewritten-columns.md) beside this one. `shortened.go` and the judging of lost digits by other cells are gone.
