#!/usr/bin/env bash
# As work-from-copied-stick-waits-as-forged-after-restore, but Ana removes the stick's remote.
CASE=removed exec bash "$(dirname "$0")/work-from-copied-stick-waits-as-forged-after-restore.sh" "$@"
