# X23: at an unnamed address, a sync exited 0 with a photo unsent

See [X20](X20-sync-exits-0-at-a-second-address.md).
