package sim

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/judge/ledger"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// The survey's tables. Package ledger says what they must hold.
const (
	// visitsTable has a row for each piece of work, which is never changed.
	visitsTable = "visits"
	// sitesTable has a COUNTER and a plain cell in each row, so a clash of one holds the other too.
	sitesTable = "sites"
	// tallyTable has a COUNTER that is bumped with no other change, so that two laptops can make the very same edit.
	tallyTable = "tally"
	// loadPrefix starts the name of a table that is loaded whole, and never changed.
	loadPrefix = "load"

	// Under rules, speciesTable is locked. stockTable begins with blocks of rows that are only ever deleted whole, and
	// gains single ones.
	speciesTable = "species"
	stockTable   = "stock"
)

const (
	curatorsAddress = "curator@example.invalid"
	mostRows        = 5
	blocks          = 12
	// blockKeys is how far apart the blocks start.
	blockKeys = 10
)

// blockSize gives blocks that most-rows holds, and blocks of which it lets one through.
func blockSize(block int64) int { return []int{mostRows + 1, mostRows - 2}[block%2] }

var (
	integer = value.Type{Kind: value.KindInteger}
	counter = value.Type{Kind: value.KindCounter}
)

// addTable adds a table whose key is "id", with rows from 0 to count-1 that hold zeros.
func addTable(ctx context.Context, data table.Snapshot, name string, count int, columns ...table.Column) (table.Snapshot, error) {
	columns = slices.Insert(columns, 0, table.Column{Name: "id", Type: integer})
	for i, c := range columns {
		columns[i].ID = table.ID(name + "." + c.Name)
	}
	layout := must.Get(table.Compile(table.Schema{ID: table.ID(name), Name: name, Key: []string{"id"}, Columns: columns}))
	cells := layout.AppendCells(nil, slices.Repeat([]value.Value{value.Int(0)}, len(columns)))
	rows, err := data.Env.Trees.Open(chunk.Hash{}).Apply(ctx, func(yield func(tree.Edit, error) bool) {
		for i := range int64(count) {
			if !yield(tree.Edit{Key: value.AppendKey(nil, value.Int(i)), Value: cells}, nil) {
				return
			}
		}
	})
	if err != nil {
		return data, err
	}
	return data.With(table.Table{Layout: layout, Rows: rows})
}

func (w *World) firstTables(ctx context.Context, data table.Snapshot) table.Snapshot {
	columns := []table.Column{{Name: "site", Type: integer}, {Name: "photo", Type: value.Type{Kind: value.KindBlob}}}
	if w.Photos {
		columns = append(columns, table.Column{Name: "file", Type: value.Type{Kind: value.KindFile}})
	}
	data = must.Get(addTable(ctx, data, visitsTable, 0, columns...))
	if w.Private {
		data = addSecrets(data)
	}
	data = must.Get(addTable(ctx, data, sitesTable, w.Sites,
		table.Column{Name: "total", Type: counter},
		table.Column{Name: "status", Type: integer}))
	data = must.Get(addTable(ctx, data, tallyTable, 1, table.Column{Name: "n", Type: counter}))
	if w.HoldBacklog {
		data = must.Get(rules.Set(ctx, data, rules.Hold, "backlog"))
	}
	if w.Rules {
		data = withRules(ctx, data)
	}
	if w.Proved {
		data = withMembers(ctx, data)
	}
	if w.Encrypted {
		data = withThieves(ctx, data)
	}
	return data
}

func withRules(ctx context.Context, data table.Snapshot) table.Snapshot {
	data = must.Get(addTable(ctx, data, speciesTable, 0, table.Column{Name: "site", Type: integer}))
	data = must.Get(addTable(ctx, data, stockTable, 0, table.Column{Name: "site", Type: integer}))
	e := data.Edit()
	for block := range int64(blocks) {
		for i := range int64(blockSize(block)) {
			must.Do(insert(e, stockTable, block*blockKeys+i, value.Int(block*blockKeys+i)))
		}
	}
	data = must.Get(e.Snapshot(ctx))
	data = must.Get(rules.Set(ctx, data, rules.Curators, curatorsAddress))
	data = must.Get(rules.Set(ctx, data, rules.Locked, speciesTable))
	return must.Get(rules.Set(ctx, data, rules.MostRows, strconv.Itoa(mostRows)))
}

// rules returns those that firstTables sets.
func (c Config) rules() ledger.Rules {
	if !c.Rules {
		return ledger.Rules{}
	}
	return ledger.Rules{Locked: speciesTable, MostRows: mostRows, NewRows: ledger.Must}
}

// placeOf returns the place of a row, or of one of its cells.
func placeOf(name string, key int64, column string) ledger.Place {
	if name == stockTable && key < blocks*blockKeys {
		return ledger.Place{Table: name, Row: fmt.Sprint("block ", key/blockKeys)}
	}
	return ledger.Place{Table: name, Row: strconv.FormatInt(key, 10), Column: column}
}

func placeOfLoad(name string) ledger.Place { return ledger.Place{Table: name, Row: "all"} }

// The values of places that are rows.
const (
	present = "present"
	deleted = "deleted"
)

// number is how the ledger has a count or a status, which starts as 0.
func number(n int64) string {
	if n == 0 {
		return ""
	}
	return strconv.FormatInt(n, 10)
}

// readValues returns what a snapshot holds.
func readValues(data table.Snapshot) (ledger.Values, error) {
	values := ledger.Values{}
	left := map[ledger.Place]int{}
	for _, t := range data.Tables() {
		var err error
		switch {
		case t.IsReserved():
		case strings.HasPrefix(t.Name, loadPrefix):
			values[placeOfLoad(t.Name)] = t.Rows.Root().String()
		case t.Name == sitesTable || t.Name == tallyTable:
			err = scan(data, t.Name, func(row *table.Row) {
				key := row.Column(0).Int()
				for i, c := range t.Columns[1:] {
					if n := row.Column(i + 1).Int(); n != 0 {
						values[placeOf(t.Name, key, c.Name)] = number(n)
					}
				}
			})
		default:
			err = scan(data, t.Name, func(row *table.Row) {
				place := placeOf(t.Name, row.Column(0).Int(), "")
				values[place] = present
				left[place]++
			})
		}
		if err != nil {
			return nil, err
		}
	}
	if data.Catalog.Table(stockTable) != nil {
		noteBlocks(values, left)
	}
	return values, nil
}

// noteBlocks corrects the values of the blocks, given how many rows are left of each.
func noteBlocks(values ledger.Values, left map[ledger.Place]int) {
	for block := range int64(blocks) {
		switch p := placeOf(stockTable, block*blockKeys, ""); left[p] {
		case blockSize(block):
			delete(values, p)
		case 0:
			values[p] = deleted
		default:
			values[p] = "partly " + deleted
		}
	}
}

func scan(data table.Snapshot, name string, visit func(*table.Row)) error {
	t, err := data.Table(name)
	if err != nil {
		return err
	}
	row := t.NewRow()
	cursor := t.Rows.Cursor()
	for ok := cursor.Seek(nil); ok; ok = cursor.Next() {
		if err := row.Reset(cursor.Key(), cursor.Value()); err != nil {
			return err
		}
		visit(row)
	}
	return cursor.Err()
}
