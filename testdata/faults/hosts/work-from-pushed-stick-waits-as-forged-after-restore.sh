#!/usr/bin/env bash
# As work-from-copied-stick-waits-as-forged-after-restore, but the stick is filled by a push.
CASE=push exec bash "$(dirname "$0")/work-from-copied-stick-waits-as-forged-after-restore.sh" "$@"
