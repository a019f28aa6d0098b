#!/usr/bin/env bash
# After the backup, Dev becomes a curator and gets a new laptop. The host is restored, and so is the office's copy, which then revokes him.
# Expected: the fork doesn't let him review. In the control he is not revoked, and may.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id TEXT PRIMARY KEY, v TEXT)"; rules
joins dev; save dev "INSERT INTO t VALUES ('dev', NULL)"; must on office sync
backup; cp -r office spare
must on office rule curators office@example.org,dev@example.org; must on office sync -m curators
rm -rf dev dev.invitation settings/dev; joins dev; save dev "UPDATE t SET v = 'lost'"
put_back backup; rm -rf office; mv spare office
save office "UPDATE t SET v = 'new'"
if triggered; then must on office members revoke dev@example.org; fi
mend dev
if refuses "only a curator" dev review review/main.lost; then triggered || wrong "the fork's curator can't review it"; else triggered && wrong "a revoked person may review"; fi
exit 0
