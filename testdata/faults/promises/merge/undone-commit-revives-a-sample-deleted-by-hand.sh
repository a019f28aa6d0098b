#!/usr/bin/env bash
# I15. Ann deletes a false sample and then its site, undoes that commit, and makes it again. The site has 5,000 samples.
# Bob's edit of the site is taken. Right: the false sample stays deleted. Control: she doesn't undo.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
save office "INSERT INTO samples SELECT 'S' || value, 'A', 30 FROM generate_series(2, 5000)"
hears ann; hears bob
edit ann "DELETE FROM samples WHERE label = 'S2'; DELETE FROM sites WHERE code = 'A'"
if triggered; then must on ann undo; must on ann commit -m again; fi
must on ann sync
clash bob "UPDATE sites SET name = 'old weir' WHERE code = 'A'"
answers theirs
want "the samples, and the false one" "$(ask office "SELECT count(*), sum(label = 'S2') FROM samples")" 4999,0
