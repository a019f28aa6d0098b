package promises

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/judge/ledger"
)

// A linkedFile is read and written with a plain SQLite, as another program would.
type linkedFile struct {
	*run
	*judge.LinkedFile
	dir string
	// read has the values that its user last read in it.
	read ledger.Values
	// commitTook is the time of the last commit of its edits, over which kills are spread.
	commitTook time.Duration
}

func (f *linkedFile) name() string { return f.Laptop + ".gpkg" }

func (f *linkedFile) open() *sqlite3.Conn {
	conn, err := sqlite3.OpenFlags(filepath.Join(f.dir, f.name()), sqlite3.OPEN_READWRITE)
	f.must(err)
	return conn
}

// write saves a draft in one transaction.
func (f *linkedFile) write(d *draft) {
	conn := f.open()
	defer conn.Close()
	f.must(conn.Exec("BEGIN;" + strings.Join(d.statements, ";") + ";COMMIT"))
	f.Works = append(f.Works, d.Name)
}

func (f *linkedFile) contents() *judge.Contents {
	return contentsOf(queryFile[summaryRow](f, summary))
}

// queryFile is query for a linked file.
func queryFile[Row any](f *linkedFile, script string) (rows []Row) {
	conn := f.open()
	defer conn.Close()
	var found []map[string]any
	for statement := range strings.SplitSeq(script, ";") {
		stmt, _, err := conn.Prepare(statement)
		f.must(err)
		for stmt.Step() {
			values := make([]any, stmt.ColumnCount())
			f.must(stmt.Columns(values...))
			row := map[string]any{}
			for i, v := range values {
				row[stmt.ColumnName(i)] = v
			}
			found = append(found, row)
		}
		f.must(stmt.Close())
	}
	text, err := json.Marshal(found)
	f.must(err)
	f.must(json.Unmarshal(text, &rows))
	return rows
}

// allRows gives a line for each row of the survey, with the columns that its table began with.
const allRows = `SELECT json_array('samples', id, work, weight, tally, hex(photo)) || '' AS line FROM samples
	UNION ALL SELECT json_array('tallies', k, n) || '' FROM tallies
	UNION ALL SELECT json_array('cells', k, v, n) || '' FROM cells
	UNION ALL SELECT json_array('species', id, work) || '' FROM species
	UNION ALL SELECT json_array('stock', id, work) || '' FROM stock ORDER BY 1`

type line struct{ Line string }

func digest(lines []line) string {
	return fmt.Sprintf("%d rows with the hash %x", len(lines), sha256.Sum256(fmt.Append(nil, lines)))
}
