# Y90. The curator gives Ben's late row 2026, and then Ana's 2025. Both land as 2025. In the control both rows are Ana's.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER); INSERT INTO covers VALUES ('p1', 10)" ana ben
save office "ALTER TABLE covers ADD year INTEGER DEFAULT 2025"
save office "UPDATE covers SET year = 2026; ALTER TABLE covers ALTER year SET DEFAULT 2026"
clash ana "INSERT INTO covers VALUES ('p3', 5)$(pick "" ", ('p4', 6)")"
! triggered || clash ben "INSERT INTO covers VALUES ('p4', 6)"
must on office sync; exits 3 on office review
# The bug shows if the branch that is merged first gets 2025, so each order is tried on a copy of the open review.
for pair in "p3 p4" "p4 p3"; do
  read -r old new <<<"$pair"
  cp -a office open
  must on office resolve --ours --where "theirs LIKE '%$new%'"
  run on office resolve --theirs --where "theirs LIKE '%$old%'"
  must on office commit -m "One row of each year"
  [ "$(ask office "SELECT year FROM covers WHERE plot = '$new'")" = 2026 ] || wrong "$new was given 2026: $(ask office "SELECT * FROM covers")"
  rm -rf office; mv open office
done
right "each row has the year that it was given"
