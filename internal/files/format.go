package files

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"strings"

	"tabletrail/internal/files/csv"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/jsonl"
	"tabletrail/internal/files/parquet"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/files/sqlitefile"
	"tabletrail/internal/files/xlsx"
)

// A Format is a kind of file.
type Format string

// The formats.
const (
	CSV     Format = "csv"
	TSV     Format = "tsv"
	XLSX    Format = "xlsx"
	JSONL   Format = "jsonl"
	Parquet Format = "parquet"
	SQLite  Format = "sqlite"
	// GeoPackage is read as any SQLite file is.
	GeoPackage Format = "gpkg"
)

const formatList = "csv, tsv, xlsx, jsonl, parquet, sqlite or gpkg"

// formatNamed returns the format that a name or an extension stands for, or "".
func formatNamed(name string) Format {
	switch name = strings.ToLower(strings.TrimPrefix(name, ".")); name {
	case "csv", "tsv", "xlsx", "jsonl", "parquet", "sqlite", "gpkg":
		return Format(name)
	case "txt":
		return CSV
	case "tab":
		return TSV
	case "ndjson":
		return JSONL
	case "sqlite3", "db":
		return SQLite
	}
	return ""
}

// formatToWrite returns the format that was asked for, or else that of the name's extension. No name means CSV.
func formatToWrite(asked Format, name string) (Format, error) {
	if asked == "" && filepath.Ext(name) == "" {
		return CSV, nil
	}
	if asked == "" {
		asked = Format(filepath.Ext(name))
	}
	if f := formatNamed(string(asked)); f != "" {
		return f, nil
	}
	return "", setting.Errorf("%q is not a format: end the name with one of %s, or give one with %v", asked, formatList, setting.Format)
}

// jsonStart matches the start of an object, or of an array of them.
var jsonStart = regexp.MustCompile(`^\x{feff}?[\[\s]*\{\s*"`)

// formatToRead trusts a file's first bytes over its name.
func formatToRead(asked Format, name string, data io.ReaderAt) (Format, error) {
	if formatNamed(string(asked)) == GeoPackage {
		return SQLite, nil
	}
	if asked != "" {
		return formatToWrite(asked, "")
	}
	head := make([]byte, 64)
	n, _ := data.ReadAt(head, 0) // an error will come up again when the file is read
	head = head[:n]
	ext := strings.ToLower(filepath.Ext(name))
	switch has := func(mark string) bool { return bytes.HasPrefix(head, []byte(mark)) }; {
	case has("PK\x03\x04"):
		return XLSX, nil
	case has("PAR1\x15"):
		return Parquet, nil
	case has("SQLite format 3\x00"):
		return SQLite, nil
	case has("\xd0\xcf\x11\xe0"):
		return "", fmt.Errorf("this is an old .xls workbook, or one with a password: save it as a plain .xlsx")
	case has("\x1f\x8b"):
		return "", fmt.Errorf("this file is compressed: unpack it first")
	case formatNamed(ext) != "":
		return formatNamed(ext), nil
	case ext == ".json", ext == ".geojson", jsonStart.Match(head):
		return JSONL, nil
	default:
		return CSV, nil
	}
}

func (f Format) separator() byte {
	if f == TSV {
		return '\t'
	}
	return ','
}

// open reads a file's header. The caller calls done when it has finished with the file.
func (f Format) open(ctx context.Context, in grid.Input) (file *grid.File, done func(), err error) {
	done = func() {}
	switch f {
	case SQLite, GeoPackage:
		return sqlitefile.Open(ctx, in)
	case XLSX:
		file, err = xlsx.Open(in)
		return file, done, err
	case Parquet:
		file, err = parquet.Open(in)
		return file, done, err
	}
	if in.Data, done, err = in.Text(); err != nil {
		return nil, nil, err
	}
	if f == JSONL {
		file, err = jsonl.Open(ctx, in)
	} else {
		file, err = csv.Open(in, f.separator())
	}
	if err != nil {
		done()
	}
	return file, done, err
}

// write writes a table, and returns any notes for the user.
func (f Format) write(w io.Writer, t grid.Table, verbatim bool, tempDir func() string) (notes []setting.Message, err error) {
	switch f {
	case XLSX:
		placeholders, err := xlsx.Write(w, t)
		if placeholders > 0 {
			notes = append(notes, setting.Messagef("%d BLOBs are too large for a cell, so the workbook only names them; they stay as they are when it is imported", placeholders))
		}
		return notes, err
	case JSONL:
		return nil, jsonl.Write(w, t)
	case Parquet:
		return nil, parquet.Write(w, t)
	case SQLite:
		return nil, sqlitefile.Stream(w, tempDir(), func(path string) error { return sqlitefile.Write(path, t) })
	}
	guarded, err := csv.Write(w, t, f.separator(), verbatim)
	if guarded > 0 {
		notes = append(notes, csv.GuardNote(guarded))
	}
	return notes, err
}
