package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"math/big"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/storage/tree"
)

// The rows of a query get a table's labels if each is another of that table's rows. SQLite says which column a result
// shows, but for a UNION or a table joined to itself that holds only for some cells. So they are all compared.

// errUntraced says that a result's rows are not those of a table.
var errUntraced = errors.New("the rows are no table's")

// A trace finds a result's rows in one table.
type trace struct {
	table.Table
	// shown are the table's columns that the result has under their own names, and places says where it has them.
	shown, places []int
	// isByKey says that the key is among those. Otherwise a row is known by all of them.
	isByKey bool
	// rows are the result's, and names has end to end what they are known by.
	rows  []tracedRow
	names []byte
	// balance has, for each shown column, a sum of the result's cells less that of the table's.
	balance []uint64
	seed    maphash.Seed
}

type tracedRow struct {
	// start and end are those of its name. at is its position in the result, and rank that in the table.
	start, end, at int
	rank           int64
}

// labelResult gives the rows of a view or a query their labels.
func (e *exporter) labelResult(ctx context.Context, result *grid.Table, sources []Source) error {
	label := func(dst []byte, _ int) []byte { return append(dst, origin.Computed...) }
	for _, t := range e.sourceTables(sources) {
		tr := newTrace(t, result.Names, sources)
		err := tr.run(ctx, result.Rows)
		if err == nil {
			label, err = e.labelsOf(tr)
		}
		if err == nil {
			break
		}
		if !errors.Is(err, errUntraced) {
			return err
		}
	}
	rows := result.Rows
	result.Rows = func(visit func([]value.Value) error) error {
		var text []byte
		var labelled []value.Value
		at := 0
		return rows(func(row []value.Value) error {
			text = label(text[:0], at)
			labelled = append(append(labelled[:0], row...), value.TextBytes(text))
			at++
			return visit(labelled)
		})
	}
	result.AddLabelColumn()
	return nil
}

// sourceTables returns the tables that a result draws on, in the order of its columns.
func (e *exporter) sourceTables(sources []Source) (tables []table.Table) {
	for _, source := range sources {
		t, err := e.data.Table(source.Table)
		if err == nil && !slices.ContainsFunc(tables, func(other table.Table) bool { return other.ID == t.ID }) {
			tables = append(tables, t)
		}
	}
	return tables
}

func newTrace(t table.Table, headings []string, sources []Source) *trace {
	tr := &trace{Table: t, seed: maphash.MakeSeed()}
	for at, source := range sources {
		if source.Table == t.Name && table.Fold(source.Column) == table.Fold(headings[at]) {
			tr.shown = append(tr.shown, t.Position(source.Column))
			tr.places = append(tr.places, at)
		}
	}
	tr.balance = make([]uint64, len(tr.shown))
	tr.isByKey = !t.Keyless() && !slices.ContainsFunc(t.KeyColumns, func(i int) bool { return !slices.Contains(tr.shown, i) })
	return tr
}

// run gives each row its rank, and leaves them in that order. The error may be errUntraced.
func (tr *trace) run(ctx context.Context, rows func(func([]value.Value) error) error) error {
	if len(tr.shown) == 0 {
		return errUntraced
	}
	values := make([]value.Value, len(tr.Columns))
	err := rows(func(row []value.Value) (err error) {
		for n, i := range tr.shown {
			values[i] = row[tr.places[n]]
		}
		start := len(tr.names)
		if tr.names, err = tr.appendName(tr.names, values); err != nil {
			return errUntraced
		}
		tr.rows = append(tr.rows, tracedRow{start: start, end: len(tr.names), at: len(tr.rows), rank: -1})
		tr.weigh(tr.names[start:], values, 1)
		return nil
	})
	if err != nil {
		return err
	}
	slices.SortFunc(tr.rows, func(a, b tracedRow) int { return cmp.Or(bytes.Compare(tr.name(a), tr.name(b)), a.at-b.at) })
	if tr.isByKey {
		return tr.findByKey(ctx)
	}
	return tr.findByCells(ctx)
}

func (tr *trace) name(r tracedRow) []byte { return tr.names[r.start:r.end] }

func (tr *trace) appendName(dst []byte, row []value.Value) ([]byte, error) {
	if tr.isByKey {
		return tr.AppendKey(dst, row)
	}
	return appendContentSum(dst, row, tr.shown), nil
}

// weigh adds a row's cells to the balance, or takes them off.
func (tr *trace) weigh(name []byte, row []value.Value, sign int) {
	if !tr.isByKey { // the name stands for them all
		return
	}
	weight := maphash.Bytes(tr.seed, name) | 1
	for n := range tr.shown {
		tr.balance[n] += uint64(sign) * weight * contentHash(row, tr.shown[n:n+1])
	}
}

func (tr *trace) findByKey(ctx context.Context) error {
	const mostSteps = 64
	var values []value.Value
	row := tr.NewRow()
	cursor := tr.Rows.Cursor()
	rank := int64(-1)
	for i := range tr.rows {
		key := tr.name(tr.rows[i])
		steps := 0
		for ; steps < mostSteps && cursor.Next() && bytes.Compare(cursor.Key(), key) < 0; steps++ {
		}
		rank += int64(steps) + 1
		var err error
		if steps == mostSteps && cursor.Seek(key) {
			rank, err = tr.Rows.Rank(key)
		}
		if err := cmp.Or(err, cursor.Err(), ctx.Err()); err != nil {
			return err
		}
		if !bytes.Equal(cursor.Key(), key) { // as when a join repeats the row
			return errUntraced
		}
		if err := row.Reset(key, cursor.Value()); err != nil {
			return err
		}
		values = row.AppendValues(values[:0])
		tr.weigh(key, values, -1)
		tr.rows[i].rank = rank
	}
	return nil
}

// findByCells takes rows that look the same for each other only if the result has them all, and they are the same.
func (tr *trace) findByCells(ctx context.Context) error {
	type twins struct {
		next  int
		cells uint64
	}
	found := map[int]twins{}
	var values []value.Value
	var name []byte
	rank := int64(-1)
	err := eachRow(ctx, tr.Layout, tr.Rows, func(row *table.Row, cells []byte) error {
		rank++
		values = row.AppendValues(values[:0])
		name = appendContentSum(name[:0], values, tr.shown)
		first, ok := slices.BinarySearchFunc(tr.rows, name, func(r tracedRow, name []byte) int { return bytes.Compare(tr.name(r), name) })
		if !ok {
			return nil
		}
		these := twins{next: first, cells: maphash.Bytes(tr.seed, table.Bare(cells))}
		if earlier, ok := found[first]; ok {
			these.next = earlier.next
			if !tr.Keyless() || earlier != these || these.next == len(tr.rows) || !bytes.Equal(tr.name(tr.rows[these.next]), name) {
				return errUntraced
			}
		}
		tr.rows[these.next].rank = rank
		these.next++
		found[first] = these
		return nil
	})
	if err == nil && slices.ContainsFunc(tr.rows, func(r tracedRow) bool { return r.rank < 0 }) {
		return errUntraced
	}
	slices.SortFunc(tr.rows, func(a, b tracedRow) int { return cmp.Compare(a.rank, b.rank) })
	return err
}

// eachRow visits a table's rows in order.
func eachRow(ctx context.Context, l *table.Layout, rows tree.Tree, visit func(row *table.Row, cells []byte) error) error {
	row := l.NewRow()
	cursor := rows.Cursor()
	for cursor.Next() {
		if err := cmp.Or(row.Reset(cursor.Key(), cursor.Value()), ctx.Err()); err != nil {
			return err
		}
		if err := visit(row, cursor.Value()); err != nil {
			return err
		}
	}
	return cursor.Err()
}

// labelsOf makes the export one of a traced table, and returns a function that appends the label of the result's nth row.
func (e *exporter) labelsOf(tr *trace) (func(dst []byte, n int) []byte, error) {
	count, err := tr.Rows.Count()
	if err != nil {
		return nil, err
	}
	e.record = e.record.Only(tr.Layout)
	version := e.record.Version(tr.Layout)
	version.Count = int64(len(tr.rows))
	version.Shown = new(big.Int)
	for n, i := range tr.shown {
		if tr.balance[n] == 0 {
			version.Shown.SetBit(version.Shown, i, 1)
		}
	}
	e.members = newRanks(count)
	places := make([]origin.Place, len(tr.rows))
	for i, r := range tr.rows {
		previous, next := int64(-1), count
		if i > 0 {
			previous = tr.rows[i-1].rank
		}
		if i+1 < len(tr.rows) {
			next = tr.rows[i+1].rank
		}
		places[r.at] = origin.Place{Row: r.rank, Before: r.rank - previous - 1, After: next - r.rank - 1}
		e.members.add(r.rank)
	}
	labels := origin.NewLabeller(version)
	return func(dst []byte, n int) []byte { return labels.Append(dst, places[n]) }, nil
}
