#!/usr/bin/env bash
# A310. Ana corrects a count. Ben renumbers its visit, while Cy corrects its species, which is the rest of its key. Nothing clashes.
# Right (model-labelled): blame still names Ana for the count. Control: Cy corrects another row's species.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE visits (id INTEGER PRIMARY KEY); INSERT INTO visits VALUES (1);
  CREATE TABLE counts (visit INTEGER REFERENCES visits ON UPDATE CASCADE, species TEXT, n INTEGER, PRIMARY KEY (visit, species));
  INSERT INTO counts VALUES (1, 'mayfly', 12), (1, 'midge', 30)" ana ben cy
MESSAGE=Recount save ana "UPDATE counts SET n = 13 WHERE species = 'mayfly'"; everyone
save ben "UPDATE visits SET id = 10"
save cy "UPDATE counts SET species = 'Baetis' WHERE species = '$(triggered && echo mayfly || echo midge)'"
must on cy blame counts 10 "$(triggered && echo Baetis || echo mayfly)"; echo "$said"
want "who wrote the 13" "$(grep '^n ' <<<"$said" | grep -o '<[a-z]*@')" "<ana@"
