#!/usr/bin/env bash
# T47. A backup by cp -r gets the home's letter, and lacks Ana's saved count. Right: the office's pull gets it, or says that this is a copy.
# CONTROL=1: the office runs sync.
. "$(dirname "$0")/lib.sh"
start "$COUNTS" ana
sleep 2.1 # a drive may round a time by 2 s
cp -r host backup; save ana "INSERT INTO counts VALUES (1, 10)"; mv host drawer; mv backup host
run on office "$(pick pull sync)"
grep -qE 'cop(y|ies)' <<<"$said" && right "she is told"
want "the counts" "$(ask office 'SELECT n FROM counts')" 10
