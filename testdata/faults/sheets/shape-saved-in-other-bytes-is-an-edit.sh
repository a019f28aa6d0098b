#!/usr/bin/env bash
# A program saves an export's polygons without the optional box in their header, so every shape is the same and its bytes differ. One cover was edited.
# Meanwhile the office redraws plot B. The edit comes in, and nothing clashes, or the import asks about the spelling.
# CONTROL=1 leaves the headers alone.
# timed
. "$(dirname "$0")/../lib.sh"
must "$T" init office
layer() { # the file, and the plots' codes
  local file=$1 x=0 code; shift
  echo 'WKT,code,cover' >drawn.csv
  for code in "$@"; do
    x=$((x + 1))
    echo "\"POLYGON (($x 1,$x.5 1,$x.5 1.5,$x 1))\",$code,${x}0" >>drawn.csv
  done
  must ogr2ogr "$file" drawn.csv -nln plots -nlt POLYGON -a_srs EPSG:4326 -oo KEEP_GEOM_COLUMNS=NO -oo AUTODETECT_TYPE=YES
}
layer plots.gpkg A B C
must on office import plots plots.gpkg --key code
must on office commit -m Plots
must on office export plots out.gpkg
must on office sql "UPDATE plots SET geom = (SELECT geom FROM plots WHERE code = 'C') WHERE code = 'B'"
must on office commit -m "Redraw B"
right=$(ask office "SELECT hex(geom) FROM plots ORDER BY code")
must python3 -c '
import sqlite3, sys
file = sqlite3.connect("out.gpkg")
file.execute("UPDATE plots SET cover = 55 WHERE code = ?", ("A",))
if sys.argv[1] != "1":
    for fid, shape in file.execute("SELECT fid, geom FROM plots").fetchall():
        assert shape[3] & 14 == 2
        file.execute("UPDATE plots SET geom = ? WHERE fid = ?", (shape[:3] + bytes([shape[3] & 241]) + shape[4:8] + shape[40:], fid))
file.commit()' "${CONTROL:-0}"
imports 'respelled|whole column' office plots out.gpkg --update
want "the edit" "$(ask office "SELECT cover FROM plots WHERE code = 'A'")" 55
want "the shapes" "$(ask office "SELECT hex(geom) FROM plots ORDER BY code")" "$right"
