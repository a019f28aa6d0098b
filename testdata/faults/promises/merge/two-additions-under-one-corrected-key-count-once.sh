#!/usr/bin/env bash
# A115. Ann and Bob each add 1 to an INTEGER of 10, and correct the species' spelling in the same commit.
# Right: the equal counts clash. Control: each corrects the spelling in a commit of its own.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE counts (site TEXT REFERENCES sites, species TEXT, n INTEGER, PRIMARY KEY (site, species));
  INSERT INTO counts VALUES ('A', 'mayfyl', 10)" ann bob
for who in ann bob; do
  must on $who sql "UPDATE counts SET n = n + 1"
  triggered || must on $who commit -m "One more"
  edit $who "UPDATE counts SET species = 'mayfly'"
done
hears ann
asks bob sync
want "the count" "$(ask bob "SELECT n FROM counts")" 12
