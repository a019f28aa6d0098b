package query

import (
	"context"
	"iter"
	"strings"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/scan"
)

// A Provider returns the virtual table with this name, which starts with trail_ and is in lower case, or nil if
// it has none. It is asked only about names that a statement uses, and again when the catalog changes.
type Provider func(name string, catalog *table.Catalog) *Virtual

// providers lists every Provider.
func providers() []Provider {
	return []Provider{
		schemaTables,
		historyTables,
		conflictTables,
		resolutionTable,
		heldTable,
		membersTable,
	}
}

// A Virtual is a table, or a table-valued function, whose rows come from Go.
type Virtual struct {
	Columns []VirtualColumn
	// Rows yields the rows. given has an entry for each column: the value that the query wants in an Argument or
	// a Searchable column, or else NULL. SQL checks the latter again, so it is fine to yield rows that don't match.
	// s does not change while the statement runs. A row need only last until the next, and may be short of NULLs.
	Rows func(ctx context.Context, s *State, given []value.Value) iter.Seq2[VirtualRow, error]
	// Update is called once for each row that an UPDATE matched; set maps the positions of the columns that it names
	// to their new values, as written. key and set last until it returns. s is a clone of the State that Rows is
	// reading, with the earlier updates in it. Without Update the table is read-only.
	Update func(ctx context.Context, s *State, key []byte, set map[int]value.Value) error
	// Refusal says why INSERT and DELETE are refused, and what to do instead. It may be empty.
	Refusal string
}

// A VirtualColumn is a column of a Virtual.
type VirtualColumn struct {
	Name string
	// Type and Collate say how values compare. With the zero Type, values of any class stay as they are.
	Type    value.Type
	Collate table.Collation
	// Argument makes it the function's next argument, which * leaves out and Rows need not fill in. One that the
	// query omits is given as NULL.
	Argument bool
	// Searchable passes "column = value" on to Rows, if just one value of Type can match. Without Type, text and
	// blobs are passed on. A join on columns that are not Searchable reads all rows once, into a hash table.
	Searchable bool
}

// A VirtualRow is a row of a Virtual.
// Its Key tells it from all others to Update; a read-only table needs none.
type VirtualRow = scan.Row

// virtual returns the virtual table with this name, which is in lower case, or nil.
func (e *engine) virtual(name string) *Virtual {
	if pragma, ok := strings.CutPrefix(name, "pragma_"); ok && schemaPragma(pragma) != "" && e.catalog.Table(name) == nil {
		return e.pragmaFunction(pragma)
	}
	if !strings.HasPrefix(name, "trail_") {
		return nil
	}
	for _, provide := range providers() {
		if v := provide(name, e.catalog); v != nil {
			return v
		}
	}
	return nil
}

func (e *engine) source(v *Virtual) scan.Source {
	source := scan.Source{Rows: func(ctx context.Context, given []value.Value) iter.Seq2[scan.Row, error] {
		state, err := e.state.whole(ctx)
		if err != nil {
			return func(yield func(scan.Row, error) bool) { yield(scan.Row{}, err) }
		}
		return v.Rows(ctx, state, given)
	}}
	for i, c := range v.Columns {
		source.Columns = append(source.Columns, table.Column{Name: c.Name, Type: c.Type, Collate: c.Collate})
		if c.Argument {
			source.Arguments = append(source.Arguments, i)
		} else if c.Searchable {
			source.Searchable = append(source.Searchable, i)
		}
	}
	return source
}
