# I24. A curator who is no reader revokes somebody. Later cells are sealed to a key that his laptop made, and that a changed program could have kept.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$NESTS" ana tom cy; rules curators office@example.org,tom@example.org; syncs tom
must on "$(pick tom office)" members revoke cy@example.org
syncs ana; run on ana sql "INSERT INTO nests VALUES (2, '$SECRET')"; run on ana sync -m "A new nest"
newest="SELECT json_extract(value, '\$.maker') FROM trail_rules WHERE name LIKE 'readers/office/key/%' ORDER BY json_extract(value, '\$.number') DESC LIMIT 1"
maker=$(ask ana "$newest"); [ -n "$maker" ] || broke "no key"
[[ $(on tom members key) != *"${maker:0:16}"* ]] || wrong "Tom's laptop made the key"
right "a reader's laptop made the key"
