# V24: the office approves a visit and changes its weather, and Ben changes that too. Neither conflicts nor resolve says that it is frozen.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, weather TEXT, approved BOOLEAN); INSERT INTO visits VALUES (1, 'sun', false)" ben
must on office rule frozen "visits WHERE approved"
save office "UPDATE visits SET approved = true, weather = '$(pick fog sun)'"
clash ben "UPDATE visits SET weather = 'rain'"
exits 3 on office review $(waiting)
run on office conflicts; grep -q frozen <<<"$said" || wrong "conflicts doesn't say that the visit is frozen"
triggered || right "the rule holds it"
run on office resolve --theirs; grep -q frozen <<<"$said" || wrong "resolve doesn't say that it changed a frozen visit"
