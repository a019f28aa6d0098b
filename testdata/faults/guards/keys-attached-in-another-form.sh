#!/usr/bin/env bash
# G30, P81. Carla attaches an invitation whose members a tool has sorted, and then a hard link to her signing key. Right: both are refused.
# Control: she attaches another JSON file.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey; save carla "CREATE TABLE notes (file FILE)"
attach() { REASON='invitation|settings' may carla sql "INSERT INTO notes VALUES (attach('$W/$1'))"; }
triggered || { echo '{"depth": 3}' >probe.json; attach probe.json || wrong "an ordinary file was refused"; exit 0; }
must on carla invite "$W/ana.invitation" --name "ana <ana@example.org>"
python3 -m json.tool --sort-keys ana.invitation sorted.json || broke "sorting"
ln "$(find logins/carla -name signing-key.json)" linked.json || broke "linking"
attach sorted.json && wrong "the invitation was attached"
attach linked.json && wrong "the key was attached"
exit 0
