package query

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/ddl"
	"tabletrail/internal/query/lite"
)

// schemaTable lists the tables, indexes and views. SQL may also call it sqlite_schema or sqlite_master.
const schemaTable = "trail_schema"

// canonical returns the name by which a table is looked up.
func canonical(name string) string {
	if name = table.Fold(name); name == "sqlite_schema" || name == "sqlite_master" {
		return schemaTable
	}
	return name
}

// setting carries out a PRAGMA, or one of SQLite's statements of upkeep.
func (s *Session) setting(ctx context.Context, r *sqltext.Reader) (*Rows, error) {
	switch verb := r.Next(); {
	case verb.Is("ANALYZE", "REINDEX"): // trees count their rows, and indexes catch up by themselves
		return &Rows{}, nil
	case verb.Is("VACUUM"):
		return nil, remedy.Clean.For(errors.New("VACUUM is not supported"), ": cleanup gives space back")
	case !verb.Is("PRAGMA"):
		return nil, remedy.Import.For(errors.New("ATTACH and DETACH are not supported"), ": an import loads other data")
	}
	name := table.Fold(r.TableName())
	argument := ""
	if r.Accept("=") {
		argument = r.Until()
	} else if r.More() {
		argument = r.Bracketed()
	}
	if err := r.End(); err != nil {
		return nil, err
	}
	if tokens := sqltext.Tokens(argument); len(tokens) == 1 {
		argument = tokens[0].Unquoted()
	}
	switch name {
	case "foreign_keys":
		return s.toggle(ctx, name, argument, &s.foreignKeysOff, false)
	case "defer_foreign_keys":
		return s.toggle(ctx, name, argument, &s.txn.deferring, true)
	case "busy_timeout", "cache_size", "journal_mode", "mmap_size", "optimize", "synchronous", "temp_store": // they tune SQLite's files
		return &Rows{}, nil
	}
	if schemaPragma(name) == "" {
		return nil, fmt.Errorf("PRAGMA %s is not supported", name)
	}
	return s.read(ctx, "SELECT * FROM pragma_"+name+"(?)", []value.Value{value.Text(argument)})
}

// ownTables hold SQLite's counters for AUTOINCREMENT, and the statistics of ANALYZE. We have neither.
var ownTables = []string{"sqlite_sequence", "sqlite_stat1", "sqlite_stat2", "sqlite_stat3", "sqlite_stat4"}

// restoresOwnTable reports whether a write is one by which a dump restores one of those.
func restoresOwnTable(r *sqltext.Reader) bool {
	return (r.Accept("DELETE", "FROM") || r.Accept("INSERT", "INTO")) && slices.Contains(ownTables, table.Fold(r.TableName()))
}

// toggle sets or shows a PRAGMA that is on when *flag equals on.
func (s *Session) toggle(ctx context.Context, name, argument string, flag *bool, on bool) (*Rows, error) {
	switch strings.ToLower(argument) {
	case "":
		return s.read(ctx, fmt.Sprintf("SELECT %t AS %s", *flag == on, name), nil)
	case "on", "1", "true", "yes":
		*flag = on
	case "off", "0", "false", "no":
		*flag = !on
	default:
		return nil, fmt.Errorf("PRAGMA %s is ON or OFF, not %s", name, argument)
	}
	return &Rows{}, nil
}

// schemaPragma returns the columns of a PRAGMA that describes a table or an index, or "" for any other.
func schemaPragma(name string) string {
	switch name {
	case "table_info":
		return "cid name type notnull dflt_value pk"
	case "table_xinfo":
		return "cid name type notnull dflt_value pk hidden"
	case "index_list":
		return "seq name unique origin partial"
	case "index_info":
		return "seqno cid name"
	case "foreign_key_list":
		return "id seq table from to on_update on_delete match"
	default:
		return ""
	}
}

func untyped(names string) (columns []VirtualColumn) {
	for name := range strings.FieldsSeq(names) {
		columns = append(columns, VirtualColumn{Name: name})
	}
	return columns
}

// pragmaFunction returns a PRAGMA as a table-valued function, which SQLite answers from a mirror of the schema.
func (e *engine) pragmaFunction(name string) *Virtual {
	columns := untyped(schemaPragma(name))
	rows := func(_ context.Context, _ *State, given []value.Value) iter.Seq2[VirtualRow, error] {
		return func(yield func(VirtualRow, error) bool) {
			conn, err := ddl.Mirror(e, e.catalog)
			if err != nil {
				yield(VirtualRow{}, err)
				return
			}
			defer lite.Close(conn)
			stmt, err := lite.Prepare(conn, "SELECT * FROM pragma_"+name+"("+given[len(columns)].String()+")")
			for err == nil && stmt.Step() {
				if !yield(VirtualRow{Values: lite.AppendRow(nil, stmt)}, nil) {
					return
				}
			}
			if err == nil {
				err = stmt.Err()
			}
			if err != nil {
				yield(VirtualRow{}, err)
			}
		}
	}
	return &Virtual{Columns: append(untyped(schemaPragma(name)), VirtualColumn{Name: "arg", Argument: true}), Rows: rows}
}

// schemaTables is the Provider of schemaTable.
func schemaTables(name string, catalog *table.Catalog) *Virtual {
	if name != schemaTable {
		return nil
	}
	rows := func(context.Context, *State, []value.Value) iter.Seq2[VirtualRow, error] {
		return func(yield func(VirtualRow, error) bool) {
			for _, o := range ddl.Objects(catalog) {
				row := []value.Value{value.Text(o.Kind), value.Text(o.Name), value.Text(o.Table), value.Int(0), value.Text(o.SQL)}
				if !yield(VirtualRow{Values: row}, nil) {
					return
				}
			}
		}
	}
	return &Virtual{Columns: untyped("type name tbl_name rootpage sql"), Rows: rows}
}
