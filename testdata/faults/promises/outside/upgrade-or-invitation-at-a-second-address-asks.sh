#!/usr/bin/env bash
# Ana has used a second address of the home since 0.5.0, and Ben is invited to a third. Right: both save without a question. It needs a build of 0.5.0 in OLD5.
# In the control all use one address.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name a build of 0.5.0 in OLD5"
T=$OLD5 start_bucket "$COUNTS"
triggered && proxy second
must "$OLD5" clone $S3 ana --endpoint "${via:?}"; T=$OLD5 save ana "INSERT INTO counts VALUES (1, 10)"
triggered && proxy third
must on office invite "$W/ben.invitation" --name "ben <ben@example.org>" --no-key --endpoint "${via:?}"; must on office sync
XDG_CONFIG_HOME=$W/settings/ben must "$T" join ben.invitation ben
for name in ana ben; do
  edit $name "INSERT INTO counts VALUES ($((++id + 1)), 1)"
  run on $name --json sync; grep -q '"home":true' <<<"$said" || wrong "$name is asked"
done
