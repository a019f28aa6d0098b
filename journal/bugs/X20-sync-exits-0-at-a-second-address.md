# X20 and X23: at an unnamed address, a sync did nothing and exited 0

Found by the tester of the core under faults, a model. With no commit to send, a sync with any closed host only fetched, and succeeded. The tables stayed old, and a photo stayed unsent. That was meant for a visit to a former home, but since homes are named, the real one is closed too at a new address.

Such a sync now moves the tables, as `pull` and 0.5.0 do. It fails if a photo is due, if lost work is to be put back, if the queue needs merging, or if the home has moved. It still only fetches from a host that the user has named beside a remote for the home.
To refuse every other sync failed six older scripts, in which a reclaim or a copied stick needs one.

The two `sync-at-a-second-address-*.sh` show it. It costs no request.
