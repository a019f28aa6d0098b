#!/usr/bin/env bash
# A table's plots are in degrees. A second crew's layer is in UTM metres. A table with columns of coordinates refuses such a file.
# This import is refused too, or the linked map still has every plot in degrees.
# CONTROL=1 leaves the second layer in degrees.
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
must on office link map.gpkg
layer drawn.gpkg D E
system=EPSG:32631
control && system=EPSG:4326
must ogr2ogr crew.gpkg drawn.gpkg -t_srs $system
imports 'coordinate system|32631' office plots crew.gpkg
must on office commit -m "The second crew's plots"
must ogr2ogr drawn-now.csv map.gpkg -dialect sqlite -sql "SELECT count(*) AS plots, 'x' AS x FROM plots WHERE ST_MaxX(geom) <= 180"
want "the plots that the map has in degrees" "$(tail -n 1 drawn-now.csv | tr -dc 0-9)" 5
