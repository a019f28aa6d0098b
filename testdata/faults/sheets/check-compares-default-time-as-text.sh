#!/usr/bin/env bash
# A CHECK lets a visit without an end last until the season's end, which is spelled in ISO's way inside coalesce.
# Right: the CHECK is refused, or it keeps out a visit that began later. The control spells the time as it is stored.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
rule="coalesce(began, ended) <= coalesce(ended, '$(pick 2024-09-30T06:00:00Z '2024-09-30 06:00:00')')"
run on office sql "CREATE TABLE visits (began TIMESTAMP, ended TIMESTAMP, CHECK ($rule))"; ! control && refused 'mere text' && exit 0
((code == 0)) || broke "$said"
run on office sql "INSERT INTO visits VALUES ('2024-09-30 12:00:00', NULL)"
want "rows for which the condition is false" "$(ask office "SELECT count(*) FROM visits WHERE NOT ($rule)")" 0
