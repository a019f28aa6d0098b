#!/usr/bin/env bash
# A311. Ben writes a visit's note. The office deletes its site, while Ana corrects the visit's label. The curator keeps Ana's side.
# Right (model-labelled): blame names Ben for the note, as for any kept row. Control: Ana corrects the visit's day.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir');
  CREATE TABLE visits (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE, day TEXT, note TEXT);
  INSERT INTO visits VALUES ('V1', 'weir', 'Monday', NULL)" ana ben
MESSAGE=Note save ben "UPDATE visits SET note = 'dry'"
triggered && label=V2 change="label = 'V2'" || label=V1 change="day = 'Tuesday'"
must on office sync; save office "DELETE FROM sites"
clash ana "UPDATE visits SET $change"
must on office sync; exits 3 on office review; finish office theirs; must on office sync -m Keep
given "the visit" "$(ask office "SELECT label, note FROM visits")" "$label,dry"
must on office blame visits $label; echo "$said"
want "who wrote the note" "$(grep '^note ' <<<"$said" | grep -o '<[a-z]*@')" "<ben@"
