#!/usr/bin/env bash
# Runs the commands in the guide's section "Every night". One night clashes, and is settled as the guide says. Another is
# cut off after its import. The feed must go on. In the control neither happens.
guide=$(realpath "$(dirname "$0")/../../../docs/guides/form-server.md")
. "$(dirname "$0")/../lib.sh"
tabletrail() { (cd server && TABLETRAIL_AUTHOR="server <server@example.org>" "$T" "$@"); }
# commands N: those of the section's Nth block, without the download itself.
commands() { awk -v n="$1" '/^```sh/ { block++ } block == n && /^tabletrail [a-z]+( -|$)/' "$guide"; }
follow() { local line; while read -r line; do eval "$line" </dev/null || return; done; }
night() { commands 1 | follow; }
download() { printf '%s\n' n,KEY "$@" > households.csv; rm -f households.zip; python3 -m zipfile -c households.zip households.csv; }
start "CREATE TABLE notes (id INTEGER PRIMARY KEY)" server
download 40,a; works night; works night
must on office sync; send office "UPDATE households SET n = 4"
if ! control; then
  download 41,a 2,b; exits 3 night
  works follow < <(commands 2)
  download 41,a 2,b 3,c
  works follow < <(commands 1 | head -n 2)
fi
download "$(pick 41 40),a" 2,b 3,c 5,d; works night
must on office sync
want "the households" "$(ask office "SELECT * FROM households")" "4,a 2,b 3,c 5,d"
