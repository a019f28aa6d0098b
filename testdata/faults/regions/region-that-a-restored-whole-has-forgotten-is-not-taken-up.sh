#!/usr/bin/env bash
# The office makes the west, and Wen saves a count there. The office's laptop is lost, and the whole's host, but not the
# west's, is restored to before that. Expected: an exchange on a new laptop lands or holds her count. Control: no restore.
. "$(dirname "$0")/../lib.sh"
own_settings
two_regions
must cp -a host backup
send office "INSERT INTO sites VALUES (5, 'cove', 'west')"
step office exchange
must as wen clone "$W/host/regions/west" wen
send wen "INSERT INTO counts VALUES (5, 5, 7, NULL)"
must mv host/regions/west backup/regions/west
if [ -z "${CONTROL:-}" ]; then must mv host lost && must mv backup host; else must mv backup/regions/west host/regions/west; fi
must mv office office.lost
must as office clone "$W/host" office
runs office exchange
want "Wen's count, landed or held" "$(ask office "SELECT count(*) + (SELECT count(*) FROM trail_held WHERE table_name = 'counts') FROM counts WHERE id = 5")" 1
