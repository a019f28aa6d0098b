#!/usr/bin/env bash
# O12. Carla moves the home. Tom, the other curator, hears of that in a sync, and invites Ben. Right: the invitation names the new
# home, or `invite` refuses, or says that its address is a carrier's. Control: Tom has a remote for the new home.
. "$(dirname "$0")/lib.sh"
CURATORS=carla@example.org,tom@example.org survey tom
must carla remote add new "$W/new"; must carla sync new; must carla remote home new
exits 1 on tom sync; [[ $said == *"has moved"* ]] || broke "$said"
trigger || { must tom remote add new "$W/new"; must tom sync new; }
REASON='home|carrier' may tom invite "$W/ben.invitation" --name "ben <ben@example.org>" || exit 0
grep -qE 'carrier|home' <<<"${said//$W/}" && exit 0
want "the invitation's address" "$(python3 -c 'import json; print(json.load(open("ben.invitation"))["url"])')" "$W/new"
