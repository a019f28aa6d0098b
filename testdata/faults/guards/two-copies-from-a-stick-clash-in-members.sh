#!/usr/bin/env bash
# A132. Ana joins twice on one laptop, with two invitations and from a stick. She works in both copies. Right: both syncs land.
# Control: she joins from the home.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey
for n in first second; do must on carla invite "$W/$n.invitation" --name "ana <ana@example.org>"; done
stick carla
from=(); triggered && from=(--from "$W/stick")
for n in first second; do
  exits 0 as ana join $n.invitation $n "${from[@]}"
  exits 0 as ana -C $n sql "INSERT INTO visits VALUES ('$n')"; exits 0 as ana -C $n commit -m work
done
exits 0 as ana -C first sync
as ana -C second sync; want "the exit code" $? 0
