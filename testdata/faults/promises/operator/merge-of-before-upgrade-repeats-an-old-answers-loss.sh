# T60. Under 0.5.0 a curator keeps a deleted site, which comes back without Cy's landed work (A1), and writes a note. The upgrade makes the review again,
# with Cy's work. Right: merging before-upgrade brings just her note. Wrong: it destroys Cy's work too. The control answers after the upgrade.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE sites (code TEXT PRIMARY KEY, herons COUNTER); CREATE TABLE notes (note TEXT PRIMARY KEY);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE); INSERT INTO sites VALUES ('A', 10)" ann bob cy
rules
save cy "UPDATE sites SET herons = herons + 5; INSERT INTO samples VALUES ('cy', 'A')"
must on ann sync; save ann "DELETE FROM sites"
clash bob "INSERT INTO samples VALUES ('bob', 'A')"
must on office sync; exits 3 on office review
must on office sql "INSERT INTO notes VALUES ('A stays')"
triggered || new
must on office resolve --theirs
new
must on office sync -m "A stays"
work="SELECT herons FROM sites UNION ALL SELECT label FROM samples"
given "the survey after the review" "$(ask office "$work")" "15 bob cy"
run on office merge before-upgrade
((code != 3)) || right "it asks"
must on office sync; must on cy sync
want "the edit by hand" "$(ask cy "SELECT note FROM notes")" "A stays"
want "the herons and the samples" "$(ask cy "$work")" "15 bob cy"
