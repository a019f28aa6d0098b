# F32: one corrected unit came only with every rounding

**Found by** the tester of the fixes to imports, a model. The only answer that took 1.5 for 1500 also took every coordinate that a spreadsheet had rounded.

**Cause.** The question of F5 offered only `--verbatim`, which overrode `--respelled keep`.

**Fix.** The question offers `--respelled edited:COLUMN`, and `keep` now holds beside `--verbatim`. Letting `keep` alone settle it was rejected, since an answer about 007 would then let a multiplied column in.

**Test.** `one-corrected-unit-can-only-come-with-all-roundings.sh` and `TestOneColumnsEditsAreTakenWithoutTheRoundings`.

**Cost.** Such an edit is still asked about.
