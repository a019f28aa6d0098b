package sqlitefile

import (
	"encoding/binary"
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
)

// Coordinates are never converted. A system is known by its EPSG code, which is also its number in the files made here,
// and in the header of each geometry that a table holds. Other programs' files may number their systems as they like.

// WGS84 is the code of the longitudes and latitudes that GPS uses.
const WGS84 = 4326

const wgs84Definition = `GEOGCS["WGS 84",DATUM["WGS_1984",SPHEROID["WGS 84",6378137,298.257223563]],` +
	`PRIMEM["Greenwich",0],UNIT["degree",0.0174532925199433],AUTHORITY["EPSG","4326"]]`

// IsEPSG reports whether a number is in the range of EPSG's codes for coordinate systems.
func IsEPSG(code int) bool { return 1024 <= code && code <= 32767 }

// isPortable reports whether a number means the same in every file. 0 and -1 say that the system is not known.
func isPortable(system int) bool { return IsEPSG(system) || system == 0 || system == -1 }

// registerSystem lists a system in the file. GDAL and QGIS look its definition up by the code.
func registerSystem(conn *sqlite3.Conn, code int) error {
	return run(conn, "INSERT OR IGNORE INTO gpkg_spatial_ref_sys (srs_name, srs_id, organization, organization_coordsys_id, definition) "+
		"VALUES ('EPSG:' || ?1, ?1, 'EPSG', ?1, ?2)", value.Int(int64(code)), value.Text(definitionOf(code)))
}

// definitionOf spells out the systems that follow from a formula, for programs that have no list of codes.
func definitionOf(code int) string {
	const north, south = 326, 327
	zone, half := code%100, code/100
	switch {
	case code == WGS84:
		return wgs84Definition
	case half != north && half != south || zone < 1 || zone > 60:
		return "undefined"
	}
	return fmt.Sprintf(`PROJCS["WGS 84 / UTM zone %d%c",%s,PROJECTION["Transverse_Mercator"],PARAMETER["latitude_of_origin",0],`+
		`PARAMETER["central_meridian",%d],PARAMETER["scale_factor",0.9996],PARAMETER["false_easting",500000],`+
		`PARAMETER["false_northing",%d],UNIT["metre",1],AUTHORITY["EPSG","%d"]]`,
		zone, "NS"[half-north], wgs84Definition, 6*zone-183, 10_000_000*(half-north), code)
}

// describeSystem fills in the system that a file knows by a number.
func (r *Reader) describeSystem(layer *grid.Layer, id int) error {
	layer.System = id
	layer.HasOwnSystem = !isPortable(id)
	if has, err := hasTable(r.conn, "gpkg_spatial_ref_sys"); !has || id == 0 || id == -1 {
		return err
	}
	query := fmt.Sprint("SELECT upper(organization) = 'EPSG', organization_coordsys_id FROM gpkg_spatial_ref_sys WHERE srs_id = ", id)
	return each(r.conn, query, func(s *sqlite3.Stmt) error {
		if layer.HasOwnSystem = !s.ColumnBool(0) || !IsEPSG(s.ColumnInt(1)); !layer.HasOwnSystem {
			layer.System = s.ColumnInt(1)
		}
		return nil
	})
}

// withSystem returns a geometry whose header has a code in place of the file's own number.
func withSystem(v value.Value, code int) value.Value {
	if g, ok := readGeometry(v); !ok || g.system == code {
		return v
	}
	data := append([]byte(nil), v.Bytes()...)
	_, _ = binary.Encode(data[systemAt:], byteOrder(data[flagsAt]), int32(code)) // the header has room for it
	return value.Blob(data)
}
