#!/usr/bin/env bash
# The office hands the survey over to Dev, who revokes its laptop. The host is restored from before that, and Bo syncs first.
# The fork has a revocation, so every sync waits for it, and only the laptop that is gone may take it. 'members reclaim' tells
# Dev that he is a curator already. In the control Dev syncs before Bo.
. "$(dirname "$0")/../lib.sh"
own_settings
mkdir host; must "$T" init office; must on office remote add origin "$W/host"; save office "CREATE TABLE t (id TEXT PRIMARY KEY)"; rules
for name in ana bo dev; do joins $name; save $name "INSERT INTO t VALUES ('$name')"; done
for name in office ana bo dev; do must on $name sync; done
backup
must on office rule curators dev@example.org; must on office sync -m handover; must on dev sync
must on dev members revoke office@example.org; rm -rf office settings/office
put_back backup
triggered || mend dev
edit bo "INSERT INTO t VALUES ('b')"; mend bo; mend dev
for branch in $(on dev review --list | grep -o '^review/[^ ]*'); do runs dev review --accept $branch; ((code == 0)) || runs dev members reclaim; runs dev sync; done
edit ana "INSERT INTO t VALUES ('a')"; mend ana
look; want "Ana's row on main" "$(ask new "SELECT count(*) FROM t WHERE id = 'a'")" 1
on new verify --merges 2>&1 | grep -i warning && wrong "honest work gives a warning"
on ana status | grep -i warning && wrong "honest work gives a warning"
exit 0
