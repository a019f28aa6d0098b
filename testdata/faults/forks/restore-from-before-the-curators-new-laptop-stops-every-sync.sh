#!/usr/bin/env bash
# The only curator gets a new laptop, and revokes the old one. The host is restored from before that, and Bo syncs first.
# Every sync then waits for the fork, and the new laptop may not take it. In the control the curator syncs before Bo.
. "$(dirname "$0")/../lib.sh"
own_settings
mkdir host; must "$T" init office; must on office remote add origin "$W/host"; save office "CREATE TABLE t (id TEXT PRIMARY KEY)"; rules
for name in ana bo dev; do joins $name; save $name "INSERT INTO t VALUES ('$name')"; done
for name in office ana bo dev; do must on $name sync; done
backup
must on office invite "$W/spare.invitation" --name "office <office@example.org>" --no-key
old=$(on office members key | grep -oE '[0-9a-f]{16}' | head -n 1)
rm -rf office settings/office; XDG_CONFIG_HOME=$W/settings/office must "$T" join spare.invitation office
must on office members revoke office@example.org --key "$old"; must on office sync
put_back backup
triggered || mend office
edit bo "INSERT INTO t VALUES ('b')"; mend bo; mend office
for branch in $(on office review --list | grep -o '^review/[^ ]*'); do runs office review --accept $branch; ((code == 0)) || runs office members reclaim; runs office sync; done
edit ana "INSERT INTO t VALUES ('a')"; mend ana
look; want "Ana's row on main" "$(ask new "SELECT count(*) FROM t WHERE id = 'a'")" 1
on new verify --merges 2>&1 | grep -i warning && wrong "honest work gives a warning"
on ana status | grep -i warning && wrong "honest work gives a warning"
exit 0
