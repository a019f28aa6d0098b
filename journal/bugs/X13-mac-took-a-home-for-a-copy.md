# X13: a Mac took a home on a drive for a copy

The tester of outside services, a model, found it. The Mac shared no stamp with the machine that made the home, and no command let both sync. Its user now names the Mac's path once.

The home was told from a copy by its marker's number and times. Its addresses are now [named](../named-home.md), which costs one command for each new one. `mac-takes-a-home-on-a-drive-for-a-copy.sh` shows it.
