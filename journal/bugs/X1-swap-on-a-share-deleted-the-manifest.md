# X1: a swap on an SMB share deleted the manifest

The tester of outside services, a model, found it with a mount that acts as Linux's SMB client did before 6.17. While somebody had the manifest open, a swap left the host with none, and a saved count was gone.

The swap renamed onto the manifest, and discarded its own copy when that failed. It now [never replaces a file](../folder-swap.md). A repeated upload had the same fault, and now leaves a file that has the right bytes.

`swap-on-an-smb-share-deletes-the-manifest.sh`, `TestSwapsOfSleepersLoseNothing` and `TestRepeatedPutKeepsTheFile` show it. The account of the rule has the cost.
