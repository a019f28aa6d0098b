# Y90. The curator gives Ben's late row 2026, and keeps Ana's edit of a deleted row of 2025. In the control that row stays deleted.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER); INSERT INTO covers VALUES ('p1', 10)" ana ben
save office "ALTER TABLE covers ADD year INTEGER DEFAULT 2025"
save office "DELETE FROM covers; ALTER TABLE covers ALTER year SET DEFAULT 2026"
clash ana "UPDATE covers SET cover = 11"
clash ben "INSERT INTO covers VALUES ('p4', 6)"
must on office sync; exits 3 on office review
must on office resolve --ours --where "kind = 'tangle'"
must on office resolve "--$(pick theirs ours)"; must on office sync -m review
want "p4's year" "$(ask office "SELECT year FROM covers WHERE plot = 'p4'")" 2026
