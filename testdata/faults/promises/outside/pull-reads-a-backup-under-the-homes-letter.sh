#!/usr/bin/env bash
# T47. A backup by cp -r gets the home's letter, and lacks Ana's saved count. Right: the office's pull gets it, or says that this is a copy.
# CONTROL=1: the office runs sync.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$COUNTS" ana
sleep 2.1 # a drive may round a time by 2 s
cp -r host backup; save ana "INSERT INTO counts VALUES (1, 10)"; mv host drawer; mv backup host
if triggered; then
  for command in "on office pull" "on office fetch" "$T clone $W/host $W/new"; do
    # shellcheck disable=SC2086
    run $command
    ((code != 0)) && grep -q 'copies of the home' <<<"$said" || wrong "$command reads the backup in silence"
  done
  right "each reader is told"
fi
run on office sync
grep -qE 'cop(y|ies)' <<<"$said" && right "she is told"
want "the counts" "$(ask office 'SELECT n FROM counts')" 10
