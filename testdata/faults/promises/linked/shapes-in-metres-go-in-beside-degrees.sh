# A table's plots are in degrees. A whole export comes back in UTM metres, and a layer says that its metres are degrees.
# Right: both are refused, and the plots stay. CONTROL=1: all are in degrees, and the edit and the new plot come in.
. "$(dirname "$0")/../../lib.sh"
own_settings
layer() { # FILE CODE X
  printf 'WKT,code,cover\n"POLYGON ((%s 1,4 1,4 2,%s 1))",%s,5\n' "$3" "$3" "$2" >drawn.csv
  must ogr2ogr "$1" drawn.csv -nln plots -nlt POLYGON -a_srs EPSG:4326 -oo KEEP_GEOM_COLUMNS=NO -oo AUTODETECT_TYPE=YES
}
must "$T" init office
layer plots.gpkg A 3
must on office import plots "$W/plots.gpkg" --key code
must on office commit -m Plots
shape=$(ask office "SELECT hex(geom) FROM plots")
must on office export --all "$W/all.gpkg"
lite all.gpkg "UPDATE plots SET cover = 6"
must ogr2ogr back.gpkg all.gpkg -t_srs "EPSG:$(pick 32631 4326)"
run on office import --all "$W/back.gpkg"
! triggered || refused "EPSG:32631" || wrong "the export is taken"
layer crew.gpkg B "$(pick 500000 3)"
run on office import plots "$W/crew.gpkg"
! triggered || refused "no degrees" || wrong "the layer is taken"
want "the plots" "$(ask office "SELECT code, cover, hex(geom) FROM plots ORDER BY code")" "$(pick "A,5,$shape" "A,6,$shape B,5,$shape")"
