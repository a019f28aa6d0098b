#!/usr/bin/env bash
# A313. Ben deletes an observer, which empties one sample's reference. He enters two samples. He then corrects a site's code, and that clashes.
# No foreign key leads to the sites. Right (model-labelled): only the site waits, and rejecting it leaves his samples in the survey.
# Control: he empties the reference himself first.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE people (name TEXT PRIMARY KEY); INSERT INTO people VALUES ('Dan'), ('Eve');
  CREATE TABLE samples (label TEXT PRIMARY KEY, observer TEXT REFERENCES people ON DELETE SET NULL); INSERT INTO samples VALUES ('S1', 'Dan');
  CREATE TABLE sites (code TEXT PRIMARY KEY, note TEXT); INSERT INTO sites VALUES ('wier', NULL)" ana ben
save ana "UPDATE sites SET note = 'dry'"
triggered || edit ben "UPDATE samples SET observer = NULL"
edit ben "DELETE FROM people WHERE name = 'Dan'"
edit ben "INSERT INTO samples VALUES ('S2', 'Eve'), ('S3', 'Eve')"
clash ben "UPDATE sites SET code = 'weir'"; echo "$said"
must on office sync; must on office review --reject "$(branches office)" -m "The code stays"; must on office sync
want "the samples" "$(ask office "SELECT label FROM samples")" "S1 S2 S3"
