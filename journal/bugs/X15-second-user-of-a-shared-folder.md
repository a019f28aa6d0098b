# X15: a second user could not sync to a shared folder

The tester of outside services, a model, found it. With a umask of 022, the first user's sync made folders that the rest of the group could not write to.

New files and folders now get the rights that the host's own folder gives to those who may write to it. A folder that 0.5.0 made gets them at its maker's next write there.

`second-user-cant-sync-to-a-shared-folder.sh` shows it. It costs one look at the folder for each new file, and three more calls if a group may write there.
