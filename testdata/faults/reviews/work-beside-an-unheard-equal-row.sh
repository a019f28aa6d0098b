#!/usr/bin/env bash
# A325. Ana and Ben each enter visit 4 at the weir, and both land. Ana, who hasn't heard of his, goes on with hers.
# Right (model-labelled): only a correction clashes, and each answer gives what it shows. Control: she has heard of his, and nothing clashes.
. "$(dirname "$0")/../lib.sh"
# story NAME SQL ANSWER ROW
story() {
  echo "== $1"; mkdir "$W/$1"; cd "$W/$1" || exit 2
  start "CREATE TABLE sites (name TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir'), ('ford');
    CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE, note TEXT)" ana ben
  for name in ana ben; do save $name "INSERT INTO visits VALUES (4, 'weir', NULL)"; done
  triggered || must on ana sync
  edit ana "$2"
  if triggered && [ "$3" != none ]; then
    exits 3 on ana sync; must on office sync; exits 3 on office review
    want "the question" "$(ask office "SELECT kind, ours, theirs, substr(their_author, 1, 3) FROM trail_conflicts")" cell,weir,ford,ana
    does office resolve "--$3"; must on office sync -m review
  fi
  does ana sync; must on office sync; held office && wrong "something waits"
  if triggered || [ "$3" != ours ]; then want "the visit" "$(ask office "SELECT * FROM visits")" "$4"; fi
}
story ours "UPDATE visits SET site = 'ford'" ours 4,weir,
story theirs "UPDATE visits SET site = 'ford'" theirs 4,ford,
story blank "UPDATE visits SET note = 'dry'" none 4,weir,dry
story renamed-site "UPDATE sites SET name = 'dam' WHERE name = 'weir'" none 4,dam,
story new-column "ALTER TABLE visits ADD COLUMN depth INTEGER DEFAULT 1; UPDATE visits SET depth = 2" none 4,weir,,2
