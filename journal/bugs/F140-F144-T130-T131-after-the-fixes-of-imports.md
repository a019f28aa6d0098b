# F140 to F144, T130 and T131: what the fixes of imports broke or left

The tester of those fixes, a model, found them. Each script names its id. No cost was timed.

**F140.** A file that was imported again while its revert waited lost its rows when that was accepted, since rows whose deletion waited counted as kept. Such a file is now refused with the reason, which costs a wait for the review. A140's question gave advice with the same loss, so its script now has the review first. Test: `export-imported-while-its-revert-waits-loses-rows`.

**F141 and T131.** A withdrawn or rejected download's `--replace` or `--null` stayed in force, since the last record gave the options. One whose rows were all turned down now has those of the one before, and one with a deletion turned down has that one's mode. Forgetting all flags at any rejected row would drop a right `--null`. By the code, a first download keeps its flags, and so does one that inherited them before the decision and landed. Tests: `withdrawn-download-*` and `rejected-download-goes-on-replacing`.

**F142.** A withdrawn row whose key had been corrected never came in again, since the download has its first key. That key now counts as withdrawn too. Test: `withdrawn-row-with-a-corrected-key-never-comes-in`.

**F143.** A small corrected list put other rows in doubt, so the next was refused. Only a load into an empty table goes unread, so only that does so now. Test: `nightly-list-asks-about-rows-that-nobody-corrected`.

**F144.** Deletions in a new `sites` clashed, since a prefix matched `sites.2026`. A linked file's former names now have an optional `table_name`. Test: `new-table-is-taken-for-one-with-a-dotted-name`.

**T130.** Any later import ended the doubt about a corrected large load, so a list could undo the correction. Keeping the doubt would ask each night that a list first changes a loaded cell. It was [mended later](T146-T148-corrections-that-wrote-nothing.md), for the load's own file.
