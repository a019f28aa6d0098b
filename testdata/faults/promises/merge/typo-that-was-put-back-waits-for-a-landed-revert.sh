#!/usr/bin/env bash
# A173. Ann's revert of a slip has landed. Bob, who has not heard, mistypes one of its cells, puts that back, and adds a sample.
# Right: his sample lands. Control: Ann undoes her slip with UPDATE.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
edit ann "UPDATE sites SET depth = 3 WHERE code = 'A'"; slip=$(last ann); hears ann bob
if triggered; then must on ann revert "$slip"; else edit ann "UPDATE sites SET depth = 1 WHERE code = 'A'"; fi
hears ann
edit bob "UPDATE sites SET depth = 4 WHERE code = 'A'"; edit bob "UPDATE sites SET depth = 3 WHERE code = 'A'"
edit bob "INSERT INTO samples VALUES ('S2', 'B', 5)"; run on bob sync
hears office
want "the samples" "$(ask office "SELECT count(*) FROM samples")" 2
