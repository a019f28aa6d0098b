# O69: a restored home got the rows from a stick, and not the photos

- **Found by** the tester of the fixes of restores and carriers, a model.
- **How it showed.** The syncs that the manual gave brought a row home, and its photo stayed on the stick with no word.
- **Cause.** A laptop can tell that the home has lost a file only after a sync with it, and took files on only during a sync with the carrier.
- **Fix.** A sync with the home that brings a carrier's news then copies what the home lacks from that carrier. If it is out of reach, the sync says so, and `remote remove` refuses it.
- **Tests.** `photos-stay-behind-after-the-documented-syncs`, with both cases.
- **Cost.** Such a sync compares the two lists of files. That was not timed.

Taking on every file that the home was last seen to lack would have made each crew member carry photos that are at home already.
