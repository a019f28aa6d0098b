# S19: an untouched export of 0.3.0 lost apostrophes

**Found by** the tester of the fixes to files and SQL, a model. `'+ve' on the label` came back without its first one. No release had this bug.

**Cause.** The fix of N14 guards more places than 0.3.0 did, and an import takes an apostrophe off in each of them.

**Fix.** A cell that is just what the import makes of that release's export is no edit. A signed word with an apostrophe after it gets no guard, so `'-ish' suffix` comes in whole from any file.

**What the first fix missed.** A file from elsewhere still lost the apostrophe in `'x','=y'`, since that was how a formula after a separator was guarded. One apostrophe there now guards by itself, and is neither added nor taken off. A formula with none gets two. A refusal was no cure, since an export must go into a new database unasked. Two apostrophes between a separator and a formula are still read as a guard.

**Test.** `sheets/foreign-file-loses-apostrophe-after-separator`, `sheets/earlier-releases-export-loses-apostrophes` and `TestQuotedSignsKeepTheirApostrophes`.

**Cost.** Deleting just such an apostrophe is taken for no edit, unless the export is known to be of a later release (see S21). The time was not measured.
