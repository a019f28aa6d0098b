# G130. A commit is refused, since a feed's column has become private. The new value is taken out as the message says, and the download still takes it to the host.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES" bot
printf '%s\n' village,phone,KEY Oak,x1,uuid:a >h.csv
must on office import --source h "$W/h.csv"; must on office sync -m first; syncs bot
save office "ALTER TABLE h ALTER COLUMN phone TYPE PRIVATE(office)"
must on bot fetch
echo "Elm,$SECRET,uuid:b" >>h.csv
if triggered; then run on bot import --source h "$W/h.csv"; else must on bot sql "INSERT INTO h VALUES ('Elm', '$SECRET', 'uuid:b')"; fi
run on bot sync -m night
if refused 'take them out'; then
  must on bot sql "UPDATE h SET phone = NULL WHERE village = 'Elm'"
  run on bot sync -m night
fi
kept_secret
