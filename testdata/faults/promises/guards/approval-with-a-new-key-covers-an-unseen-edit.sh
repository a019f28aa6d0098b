# G135. A curator corrects a visit's key and approves it. The approval lands over a count that she has never seen.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "${VISITS/REFERENCES visits/REFERENCES visits ON UPDATE CASCADE}" ana
rules frozen "visits WHERE approved"; syncs ana
save ana "UPDATE birds SET n = 500 WHERE id = 1"
edit office "UPDATE visits SET id = $(pick 11 1), approved = true WHERE id = 1"
run on office sync
want "approved counts of 500" "$(shared "SELECT count(*) FROM birds JOIN visits ON visit = visits.id WHERE approved AND n = 500")" 0
