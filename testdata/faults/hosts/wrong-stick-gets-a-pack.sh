#!/usr/bin/env bash
# H1. Ann has synced with her crew's stick. She then plugs in the bird survey's by mistake, and syncs work that needs a pack.
# Expected: that is refused, and nothing of hers is left on it. Control: she only fetches.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE rivers (id INTEGER PRIMARY KEY, note TEXT)" ann
must on ann remote add stick "$W/usb"; must on ann sync stick; mv usb right
must "$T" init birder; must on birder remote add origin "$W/usb"; save birder "CREATE TABLE birds (id INTEGER PRIMARY KEY)"
edit ann "INSERT INTO rivers VALUES (1, $BIG)"
before=$(find usb -type f | sort | paste -sd' ')
if triggered; then command=sync; else command=fetch; fi
refuses "$ANOTHER" ann $command stick || wrong "it was not refused"
want "the files of the birds' stick" "$(find usb -type f | sort | paste -sd' ')" "$before"
