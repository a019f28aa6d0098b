#!/usr/bin/env bash
# Dev is a curator, and his laptop is stolen and revoked. The host is restored, Bo syncs, and Ana tells of the revocation, so
# every sync waits. But 'members revoke' from the stolen laptop lands, and the office can no longer take the fork.
# In the control there is no restore.
. "$(dirname "$0")/../lib.sh"
own_settings
mkdir host; must "$T" init office; must on office remote add origin "$W/host"; save office "CREATE TABLE t (id TEXT PRIMARY KEY)"; rules
for name in ana bo dev; do joins $name; save $name "INSERT INTO t VALUES ('$name')"; done
must on office rule curators office@example.org,dev@example.org; must on office sync -m rules
for name in ana bo dev; do must on $name sync; done
backup; must on office members revoke dev@example.org; must on ana sync
triggered && put_back backup
save bo "INSERT INTO t VALUES ('b')"; mend ana
edit dev "INSERT INTO t VALUES ('d')"; runs dev sync; runs dev members revoke office@example.org
look; want "the office" "$(ask new "SELECT state FROM trail_members WHERE email = 'office@example.org'")" active
