# T63. In an open review of 0.5.0, two new sites are kept by the answer both with a new key. That still fits after the upgrade.
# Right: it is kept. Wrong: the rows ask again. In the control the answer is theirs.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, herons COUNTER)" ana ben
save ana "INSERT INTO sites VALUES (7, 1)"
clash ben "INSERT INTO sites VALUES (7, 2)"
must on office sync; exits 3 on office review
must on office sql "UPDATE trail_conflicts SET $(pick "take = 'both', value = '[8]'" "take = 'theirs'")"
new
run on office status
want "the sites" "$(ask office "SELECT * FROM sites")" "$(pick "7,1 8,2" 7,2)"
