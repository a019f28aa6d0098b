# X3: a home in OneDrive on Linux lost a sync

The tester of outside services, a model, found it. The client for Linux leaves no mark in its folder, so two machines each saved to their own copy.

Such clients are now known by their settings: OneDrive with each account's `sync_dir`, and the default folders of Insync, Seafile, Box and Yandex Disk. Those paths are from memory, and none of the clients was run. A service that is not listed still passes, since one laptop can't tell that its folder is being copied.

`home-in-onedrive-on-linux-loses-a-sync.sh` and `TestClientsThatLeaveNoMarkAreKnownByTheirSettings` show it. It costs about ten looks at local files in each check.
