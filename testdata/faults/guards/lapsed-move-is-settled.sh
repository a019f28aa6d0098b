#!/usr/bin/env bash
# G1, P64, P80. Tom is taken off the curators, forces a move to a folder of his, and Ana syncs with that. She is then refused at the real home.
# Right: she can name that again, and both hosts then agree. Control: Carla, a curator, names Tom's folder, and the home follows.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,tom@example.org guarded_survey tom ana
must on tom remote add mine "$W/mine"; must on tom sync mine
must on carla rule curators carla@example.org; must on carla sync -m rule
must on tom remote remove origin; must on tom remote home mine --force; must on tom remote add origin "$W/host"
REASON="$REASON|home"
may tom remote home mine
must on ana remote add mine "$W/mine"; must on ana sync mine
may ana sync && wrong "the home has followed a move by somebody who is no curator"
homes="True False"
if triggered; then does ana remote home origin; else
  homes="False True"; must on carla remote add mine "$W/mine"; does carla remote home mine
fi
# is_home NAME REMOTE: what a sync says of that. One with a former home that the laptop still goes to is refused.
is_home() { if [[ $(on "$1" sync "$2" 2>&1) == *"home has moved to $W/mine"* ]]; then echo False; else json 'j["home"]' "$1" sync "$2"; fi; }
for n in ana tom; do want "whether $n's two hosts are the home" "$(is_home $n origin) $(is_home $n mine)" "$homes"; done
