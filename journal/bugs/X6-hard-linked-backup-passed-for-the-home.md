# X6: a backup of hard links passed for the home

The tester of outside services, a model, found it. The backup had the marker itself, and work there was called saved.

The home was told from a copy by its marker's number and times. Its addresses are now [named](../named-home.md), which costs one command for each new one. `hard-linked-backup-is-called-home.sh` shows it.
