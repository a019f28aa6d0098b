# Y37: the office takes one table of a side branch with restore, and merges the branch later. add counts its 5 herons twice.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, herons COUNTER); CREATE TABLE notes (note TEXT); INSERT INTO sites VALUES ('weir', 10)"
must on office switch -c north
edit office "UPDATE sites SET herons = herons + 5; INSERT INTO notes VALUES ('a draft')"
must on office switch main
if triggered; then must on office restore sites --from north; must on office sync -m "The herons are ready"; fi
run on office merge north
if ((code == 3)); then run on office resolve --add; fi
run on office sync -m North; ((code == 0)) || right "add left it open"
want "the herons" "$(ask office "SELECT herons FROM sites")" 15
