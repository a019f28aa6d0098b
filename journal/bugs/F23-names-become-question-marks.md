# F23: saving as Windows-1252 turned names into question marks

**Found by** the tester of import and export, a model. Cyrillic and Arabic names were overwritten with `???????`.

**Cause.** `respell` knew garbled text, but not lost text.

**Fix.** Question marks in the places of characters outside ASCII are asked about. Any program writes those for what its encoding lacks.

**Test.** `saving-as-ansi-turns-names-into-question-marks.sh` and `TestAProgramThatMisreadsAColumnChangesNothingUnasked`.

**Cost.** None.
