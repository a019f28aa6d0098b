# G133. A private question goes into a column of another name, by --column. When it moves into a group, its answers come in the clear.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES"
column=$(pick phone q7)
printf '%s\n' village,q7,KEY Oak,x1,uuid:a >h.csv
must on office import --source h "$W/h.csv" --column "q7=$column" --type "$column=PRIVATE(office)"; must on office commit -m first
printf '%s\n' village,q7,contact-q7,KEY Oak,x1,,uuid:a "Elm,,$SECRET,uuid:b" >h.csv
run on office import --source h "$W/h.csv"
run on office sync -m night
kept_secret
