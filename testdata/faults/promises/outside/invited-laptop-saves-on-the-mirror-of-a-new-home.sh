#!/usr/bin/env bash
# X19. The home is restored at a new address, as docs/guides/backups.md says. The old server is mended, and now keeps the nightly copy.
# Ana, who joined by an invitation, has been away and still has the old address. Right: her sync is refused there. CONTROL=1: she cloned.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$COUNTS"; rules names trusted
if triggered; then joins ana; else must "$T" clone "$W/host" ana; fi
save ana "INSERT INTO counts VALUES (0, 5)"; must on office sync
cp -a host new; rm -r host
must on office remote set origin "$W/new"; must on office remote recover; must on office remote home origin --force; must on office sync
cp -a new host
save office "INSERT INTO counts VALUES (2, 20)"
not_home ana
