# Y77. Ben moves or renumbers a bird in, into or out of an approved visit, and deletes its visit. He has heard of the approval, or not.
# Right: ours leaves the approved visit as it was, with no bird lost, and theirs for what follows takes his edit.
. "$(dirname "$0")/../../lib.sh"
own_settings
birds() { ask office "SELECT group_concat(id || '@' || ifnull(visit, '-'), ' ') FROM (SELECT * FROM birds ORDER BY id)"; }
# story ACTION KEY EDIT DELETED OURS [THEIRS]: without THEIRS, the rule that is turned down may take the edit along.
story() {
  local heard side
  for heard in no yes; do for side in ours ${6:+theirs}; do
    cd "$(mktemp -dp "$W")"
    season_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, approved BOOLEAN DEFAULT false, note TEXT);
      CREATE TABLE birds (id INTEGER, visit INTEGER REFERENCES visits ON DELETE $1, PRIMARY KEY ($2));
      INSERT INTO visits (id) VALUES (1), (2); INSERT INTO birds VALUES (4, 1), (5, 2)" ben
    rules frozen "visits WHERE approved"
    save office "UPDATE visits SET approved = true WHERE id = 1"
    [ $heard = no ] || must on ben sync
    [ "$4" = 1 ] || save office "UPDATE visits SET note = 'wet' WHERE id = $4"
    edit ben "$3"; clash ben "DELETE FROM visits WHERE id = $4"
    must on office sync; exits 3 on office review "$(ask office "SELECT DISTINCT branch FROM trail_held")"
    must on office resolve --ours --where "kind = 'rule'"
    must on office resolve --ours --where "table_name = 'visits'"
    run on office conflicts
    must on office resolve --$side; must on office sync -m "The visit stays"
    [ "$(birds)" = "$([ $side = ours ] && echo "$5" || echo "$6")" ] || ${WRONG:-wrong} "$1, $3, heard: $heard, $side gives $(birds)"
  done; done
}
story CASCADE id "UPDATE birds SET visit = 1" 1 "4@1 5@2" "4@1 5@1"
story CASCADE "visit, id" "UPDATE birds SET visit = 1" 1 "4@1 5@2" "4@1 5@1"
story CASCADE id "UPDATE birds SET id = 3 WHERE id = 4" 1 "4@1 5@2" "3@1 5@2"
story CASCADE id "UPDATE birds SET visit = 2" 2 "4@1 5@2" "4@2 5@2"
story "SET NULL" id "UPDATE birds SET visit = 1" 1 "4@1 5@2"
story "SET NULL" id "INSERT INTO birds VALUES (6, 1)" 1 "4@1 5@2 6@-"
right "each move was asked about"
