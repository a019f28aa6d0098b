#!/usr/bin/env bash
# X24. The home is restored at a new address. Ana is there first, and names that with --also. The office then takes the steps of docs/guides/backups.md.
# The old home comes back, and the office syncs with it. Right: that closes it, so Ben is refused there. CONTROL=1: Ana waits for the office.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$COUNTS" ana ben; rules
cp -a host new; mv host down
must on ana remote set origin "$W/new"
if triggered; then must also ana; edit ana "INSERT INTO counts VALUES (0, 5)"; quiet ana sync; fi
must on office remote set origin "$W/new"; must on office remote recover; must on office remote home origin --force; must on office sync
mv down host
must on office remote add old "$W/host"; run on office sync old; must on office sync
not_home ben
