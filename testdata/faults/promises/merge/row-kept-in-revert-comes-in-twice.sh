#!/usr/bin/env bash
# A206. Ann adds three rows to her export and imports it, and Bob corrects one. Ann syncs, reverts her import, and keeps
# Bob's row in the revert's conflict. She then imports the file again. Nothing waits, and no curator takes part.
# Right: that row is there once, or the import asks. Control: she lets the revert delete it.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, species TEXT, n INTEGER);
  INSERT INTO birds VALUES (1, 'A', 'owl', 1)" ann bob
must on ann export birds "$PWD/ann.csv"
printf ',B,tit,30,\n,B,wren,11,\n,B,crow,80,\n' >>ann.csv
must on ann import birds "$PWD/ann.csv" --update; must on ann commit -m sheet; sheet=$(last ann); hears ann bob
save bob "UPDATE birds SET n = 31 WHERE species = 'tit'"; hears ann
exits 3 on ann revert "$sheet"; must on ann resolve "$(pick --ours --theirs)"; must on ann sync -m revert
run on ann import birds "$PWD/ann.csv" --update
! refused "same-as" && ((code != 3)) || right "it asks"
((code == 0)) || broke "the import failed"
asks ann sync -m again
want "the tits" "$(ask ann "SELECT count(*) FROM birds WHERE species = 'tit'")" 1
