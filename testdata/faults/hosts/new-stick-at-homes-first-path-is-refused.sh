#!/usr/bin/env bash
# The home was named at a path on the office's machine, such as E:\rivers. Ana reaches it by another, and on her laptop that first path is a new stick. Here the
# folder is renamed to play her machine. Right: she can fill the stick, since her own remote for the home is sound. Control: her stick has another path.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)"
must mv host share; must "$T" clone "$W/share" ana; must also ana
save ana "INSERT INTO t VALUES (1)"; grep -q carrier "$W/said" && broke "the share is not the home"
stick=$W/host; triggered || stick=$W/stick
must mkdir "$stick"; must on ana remote add stick "$stick"
does ana sync stick
