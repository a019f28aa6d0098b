#!/usr/bin/env bash
# O12. Carla moves the home. Tom, the other curator, hears of that in a sync, and invites Ben. Right: the invitation names the new
# home, or `invite` refuses, or says that its address is a carrier's. Control: Tom has a remote for the new home.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,tom@example.org guarded_survey tom
must on carla remote add new "$W/new"; must on carla sync new; must on carla remote home new
exits 1 on tom sync; [[ $said == *"has moved"* ]] || broke "$said"
triggered || { must on tom remote add new "$W/new"; must on tom sync new; }
REASON='home|carrier' may tom invite "$W/ben.invitation" --name "ben <ben@example.org>" || exit 0
grep -qE 'carrier|home' <<<"${said//$W/}" && exit 0
want "the invitation's address" "$(python3 -c 'import json; print(json.load(open("ben.invitation"))["url"])')" "$W/new"
