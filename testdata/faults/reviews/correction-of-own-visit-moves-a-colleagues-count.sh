#!/usr/bin/env bash
# A325. Ana and Ben each enter visit 4 at the weir, with a count of their own. Ana, who hasn't heard of his, corrects her site to the ford.
# Right (model-labelled): it clashes, as it does if she corrects the key or deletes the row, or Ben's heron stays at the weir.
# Control: Ben syncs last.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT);
  CREATE TABLE counts (visit INTEGER REFERENCES visits, species TEXT, n INTEGER, PRIMARY KEY (visit, species))" ana ben
save ana "INSERT INTO visits VALUES (4, 'weir'); INSERT INTO counts VALUES (4, 'newt', 2)"
edit ben "INSERT INTO visits VALUES (4, 'weir'); INSERT INTO counts VALUES (4, 'heron', 1)"
if triggered; then must on ben sync; fi
edit ana "UPDATE visits SET site = 'ford'"; step ana sync; step ben sync; must on office sync
held office && right "it clashes"
want "the heron's site" "$(ask office "SELECT site FROM counts JOIN visits ON id = visit WHERE species = 'heron'")" weir
