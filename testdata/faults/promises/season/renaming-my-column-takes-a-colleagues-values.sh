# Y26: two curators each add temp. One renames hers before she has heard, and his air temperature becomes a water temperature.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE visits (id TEXT PRIMARY KEY); INSERT INTO visits VALUES ('V1'), ('V2')" dev
must on office rule curators office@example.org,dev@example.org; must on office sync -m Dev; must on dev sync
save office "ALTER TABLE visits ADD COLUMN temp REAL; UPDATE visits SET temp = 11 WHERE id = 'V1'"
edit office "ALTER TABLE visits RENAME COLUMN temp TO water_temp"
triggered || must on office sync
edit dev "ALTER TABLE visits ADD COLUMN temp REAL; UPDATE visits SET temp = 25 WHERE id = 'V2'"
run on dev sync; ((code != 3)) || right "it waits"
run on office sync; ((code != 3)) || right "it waits"
want "water temperatures" "$(ask office "SELECT water_temp FROM visits WHERE water_temp NOT NULL")" 11.0
