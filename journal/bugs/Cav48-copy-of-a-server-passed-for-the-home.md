# Cav48 and N10: a copy of a server passed for the home

The manual had a caveat, and the tester of outside services, a model, showed that `cp -r` of MinIO's folder was enough. A replica under the same bucket name did the same. Work there was called saved.

The home was told from a copy by its marker's number and times. Its addresses are now [named](../named-home.md), which costs one command for each new one. `disk-copy-of-a-server-is-called-home.sh` shows it.
