# Y13. The unit changes while a crew is away, and Ana settles the stick's clash over the old column. If she drops Ben's mass, the curator's
# review shows it. Control: she converts it, and then all lands unasked.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE catches (jar TEXT PRIMARY KEY, mass_g REAL); INSERT INTO catches VALUES ('J1', 0.5)" ana ben
crew ana ben
save office "$MILLIGRAMS"; town ana
evening ben "INSERT INTO catches VALUES ('J3', 0.25)"
exits 3 on ana sync stick; exits 3 on ana pull stick
triggered || must on ana sql "UPDATE catches SET mass_mg = 250 WHERE jar = 'J3'"
must on ana resolve --ours; must on ana sync stick -m "The office's columns"
town ana
if triggered; then
  run on office review
  want "the conflict rows with Ben's mass" "$(ask office "SELECT count(*) FROM trail_conflicts WHERE theirs LIKE '%0.25%'")" 1
else
  want "the jars of 250 mg, and what waits" "$(ask office "SELECT jar FROM catches WHERE mass_mg = 250") $(waiting)" "J3 "
fi
