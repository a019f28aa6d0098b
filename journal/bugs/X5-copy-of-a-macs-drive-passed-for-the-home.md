# X5: on a Mac, a copy of a drive passed for the home

The tester of outside services, a model, found it. macOS gives every empty file on FAT one number, so a copy had the home's stamp. Work there was called saved.

The home was told from a copy by its marker's number and times. Its addresses are now [named](../named-home.md), which costs one command for each new one. `copy-of-a-macs-drive-is-called-home.sh` shows it.
