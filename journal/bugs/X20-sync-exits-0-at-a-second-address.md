# X20 and X23: at an unnamed address, a sync did nothing and exited 0

Found by the tester of the core under faults, a model. With no commit to send, a sync with any closed host only fetched, and succeeded. The tables stayed old, and a photo stayed unsent. That was meant for a visit to a former home, but since homes are named, the real one is closed too at a new address.

Such a sync now succeeds only if no photo is due, and either the laptop is level with the host, or its user has named that host beside a remote for the home. To refuse every sync but a former home's failed six older scripts, in which a reclaim or a copied stick needs one. To move the tables would pass a backup's off as current.

The two `sync-at-a-second-address-*.sh` show it. The cost is one `--also`, for somebody who syncs only to read.
