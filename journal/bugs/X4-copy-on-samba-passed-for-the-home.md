# X4: a copy on a Samba share passed for the home

The tester of outside services, a model, found it. Samba gives a file's time of writing as its time of change, so a copy had the home's stamp. Work there was called saved.

The home was told from a copy by its marker's number and times. Its addresses are now [named](../named-home.md), which costs one command for each new one. `copy-on-a-samba-share-is-called-home.sh` shows it.
