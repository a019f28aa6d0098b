#!/usr/bin/env bash
# T14. The curator backs the host up, and then writes her spare invitation. The host and every laptop are lost. She follows
# docs/guides/backups.md. Right: her work lands, or join tells her that this backup doesn't know the invitation.
# CONTROL=1: she writes the spare first.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY)"; rules; joins ana; save ana "INSERT INTO visits VALUES (1)"
triggered && cp -r host backup
must on office invite "$W/spare" --name "office <office@example.org>" --no-key
triggered || cp -r host backup
rm -rf host office ana settings
XDG_CONFIG_HOME=$W/settings/office run "$T" join spare office --from backup
refused "invitation" && right "join says that the backup lacks the invitation"
cp -r backup host
run on office remote set origin "$W/host"; run on office remote recover; run on office remote home origin --force
edit office "INSERT INTO visits VALUES (2)"
run on office sync
((code == 0)) && right "she is a curator again"
run on office review --accept $(waiting)
run on office members reclaim
run on office sync
must "$T" clone "$W/host" fresh
[ "$(ask fresh 'SELECT id FROM visits')" = "1 2" ] && right "she is a curator again"
wrong "join said that all was well, but her work waits for a curator, and there is none"
