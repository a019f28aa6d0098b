# I24. A curator who is no reader replaces a private column with one of his own group. A member writes on without a word of that, and he reads it.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$NESTS" ana tom; rules curators office@example.org,tom@example.org; syncs tom
must on tom readers add desk tom@example.org --spare "$W/tom.spare"
if triggered; then
  run on tom sql "ALTER TABLE nests RENAME COLUMN phone TO old_phone"; run on tom sync -m "Rename a column"
  run on tom sql "ALTER TABLE nests ADD COLUMN phone PRIVATE(desk)"; run on tom sync -m "Add a column"
fi
syncs ana; run on ana sql "INSERT INTO nests (id, phone) VALUES (2, '$SECRET')"; run on ana sync -m "A new nest"
syncs tom; unread tom
