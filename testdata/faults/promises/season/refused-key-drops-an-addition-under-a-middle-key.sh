# A160. Ann corrects a code twice, and Cy adds 5 herons in between. Taking Bob's stale edit drops them unasked. In the control Ann corrects it once.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT, herons COUNTER); INSERT INTO sites VALUES ('A', 'weir', 10)" ann bob cy
save ann "UPDATE sites SET code = 'X'"
must on cy sync; save cy "UPDATE sites SET herons = herons + 5"
must on ann sync; ! triggered || save ann "UPDATE sites SET code = 'Y'"
clash bob "UPDATE sites SET name = 'mill'"
must on office sync; exits 3 on office review
must on office resolve --theirs; run on office resolve --add; must on office sync -m review
want "the site" "$(ask office "SELECT * FROM sites")" A,mill,15
