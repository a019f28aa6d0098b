# G130. Ana imports a download, deletes its new row and commits, before she hears that a column is private.
# Right: her sync seals the value, as it does if the row stays, which is the control. Wrong: the download's record sends it in the clear.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES" ana
printf '%s\n' village,phone,KEY Oak,x1,uuid:a >h.csv
must on office import --source h "$W/h.csv"; must on office sync -m first; syncs ana
save office "ALTER TABLE h ALTER COLUMN phone TYPE PRIVATE(office)"
echo "Elm,$SECRET,uuid:b" >>h.csv
must on ana import --source h "$W/h.csv"
! triggered || must on ana sql "DELETE FROM h WHERE village = 'Elm'"
edit ana "UPDATE h SET village = 'Oaks' WHERE village = 'Oak'"
run on ana sync
kept_secret
