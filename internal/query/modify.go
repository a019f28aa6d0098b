package query

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/dml"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/syntax"
	"tabletrail/internal/query/write"
	"tabletrail/internal/repo"
)

// A modification is an INSERT, UPDATE or DELETE under way. Its engine reads the state before it.
type modification struct {
	*dml.Statement
	engine *engine
	params []value.Value
	table  *write.Table
	// next is the state that it writes.
	next *State
	// row and oldRow are room to decode rows in.
	row, oldRow *table.Row

	changed   int64
	returning *sqlite3.Stmt
	returned  *Rows
}

// rules returns how the transaction's next statement treats constraints.
func (s *Session) rules() write.Rules {
	return write.Rules{Merging: !s.txn.state.Work.Merge.IsZero(), Deferring: s.txn.deferring || s.foreignKeysOff, NoActions: s.foreignKeysOff, Chance: s.chance}
}

// advance ends a statement that has written next, and makes that the transaction's state.
func (s *Session) advance(ctx context.Context, next *State, w *write.Writer) error {
	deferred, err := w.Finish(s.txn.deferred)
	if err == nil {
		err = next.eachPart(ctx, Part.EndStatement)
	}
	if err == nil {
		s.txn.state = next
		s.txn.deferred = deferred
	}
	return err
}

// openIndexes opens in the transaction's state the indexes that earlier statements read. Otherwise each statement
// of a script would open them in the state that it reads and drops, and they would catch up from the start each time.
func (s *Session) openIndexes(ctx context.Context) error {
	editor := s.txn.state.Editor
	for path, l := range s.indexes {
		if s.txn.state == s.txn.first || editor.Catalog().Table(l.Name) != l {
			continue
		}
		rows, err := editor.Table(l.Name)
		if err == nil {
			_, err = rows.Entries(ctx, path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) modify(ctx context.Context, sql string, tokens []sqltext.Token, params []value.Value) (*Rows, error) {
	statement, err := dml.Parse(&s.room, sql, tokens)
	if err == nil {
		err = s.openIndexes(ctx)
	}
	if err != nil {
		return nil, err
	}
	e, err := s.engine(ctx)
	if err != nil {
		return nil, err
	}
	defer e.release()
	next := s.txn.state.clone()
	m := &modification{Statement: statement, engine: e, params: params, next: next, returned: &Rows{}}
	w := write.For(ctx, next.Work, next.Editor, &next.inserts, s.rules())
	if err := m.run(next, w); err != nil {
		return nil, err
	}
	if err := s.advance(ctx, next, w); err != nil {
		return nil, err
	}
	if err := s.finishFilling(ctx, m); err != nil {
		return nil, err
	}
	s.changes = m.changed
	s.totalChanges += m.changed
	s.fates.Add(next.fates())
	return m.returned, nil
}

func (m *modification) run(next *State, w *write.Writer) (err error) {
	e := m.engine
	defer e.translateError(&err)
	switch v, err := e.lookUp(canonical(m.Table)); {
	case err != nil:
		return err
	case v != nil:
		next.inserts = repo.Inserts{} // an answer may move any row
		return m.updateVirtual(v, next)
	case e.view(table.Fold(m.Table)) >= 0:
		return fmt.Errorf("cannot modify %s because it is a view", m.Table)
	}
	if m.table, err = w.Table(m.Table); err != nil {
		return err
	}
	m.row = m.table.NewRow()
	m.oldRow = m.table.NewRow()
	if m.Returns() {
		if m.returning, err = m.prepareForRow(m.ReturningQuery(m.table.Columns), ""); err != nil {
			return err
		}
		m.returned.columns = e.columns(m.returning)
	}
	if m.Verb == syntax.Insert {
		return m.insert()
	}
	return m.change()
}

// wrote counts a row, if there is one, and adds it to what the statement returns.
func (m *modification) wrote(row write.Row, err error) error {
	if row.Key == nil || err != nil {
		return err
	}
	m.changed++
	if m.returning == nil {
		return nil
	}
	return m.evaluate(m.returning, row, func() error {
		for i := range m.returning.ColumnCount() {
			m.returned.cells = value.AppendCell(m.returned.cells, lite.Column(m.returning, i))
		}
		return nil
	})
}

// evaluatesEachRow reports whether writing a row uses the connection that finds the rows, so that no relay can do it.
func (m *modification) evaluatesEachRow() bool {
	return m.returning != nil || slices.ContainsFunc(m.Upserts, func(u syntax.Upsert) bool { return u.Set != nil })
}

// prepareForRow compiles a query for evaluate. It refuses an aggregate, which would yield a row even of none.
func (m *modification) prepareForRow(query, where string) (*sqlite3.Stmt, error) {
	probe, err := m.engine.prepare(query+" WHERE 0", m.params)
	if err == nil && probe.Step() {
		err = errors.New("misuse of aggregate function")
	}
	if err != nil {
		return nil, err
	}
	return m.engine.prepare(query+where, m.params)
}

// evaluate runs a query on one row, and calls use if it yields anything.
func (m *modification) evaluate(query *sqlite3.Stmt, row write.Row, use func() error) (err error) {
	if err := m.row.Reset(row.Key, row.Cells); err != nil {
		return err
	}
	m.engine.old = m.row.AppendValues(m.engine.old[:0])
	if query.Step() {
		err = use()
	}
	return cmp.Or(err, query.Reset())
}

// A setter turns the results of a statement's assignments into one value for each column that they set.
type setter struct {
	set     []syntax.Assignment
	places  []int // for each name in set, its place in columns
	columns []int
	added   []int // those of columns that are counts, and are added to
	values  []value.Value
	packed  []value.Value
	scratch []byte
}

func newSetter(set []syntax.Assignment, position func(string) int) (*setter, error) {
	s := &setter{set: set}
	for _, a := range set {
		for _, name := range a.Columns {
			i := position(name)
			if i < 0 {
				return nil, fmt.Errorf("no such column: %s", name)
			}
			if !slices.Contains(s.columns, i) {
				s.columns = append(s.columns, i)
			}
			s.places = append(s.places, slices.Index(s.columns, i))
		}
	}
	s.values = make([]value.Value, len(s.columns))
	return s, nil
}

// read takes the values from a query's present row, from its column number first on.
func (s *setter) read(query *sqlite3.Stmt, first int) []value.Value {
	places := s.places
	s.scratch = s.scratch[:0]
	for n, a := range s.set {
		s.packed = append(s.packed[:0], lite.Column(query, first+n))
		if len(a.Columns) > 1 {
			s.packed, _ = value.DecodeCells(s.packed[:0], s.packed[0].Bytes(), len(a.Columns), &s.scratch)
		}
		for _, v := range s.packed {
			s.values[places[0]] = v
			places = places[1:]
		}
	}
	return s.values
}

// eachTarget calls visit for each row that an UPDATE or DELETE matches, with the values to set.
func (m *modification) eachTarget(set *setter, visit func(write.Row, []value.Value) error) error {
	query, err := m.engine.prepare(m.TargetQuery(), m.params)
	if probe := m.AggregateProbe(); err == nil && probe != "" {
		_, err = m.engine.prepare(probe, nil)
	}
	for err == nil && query.Step() {
		err = visit(write.Row{Key: query.ColumnRawBlob(0), Cells: query.ColumnRawBlob(1)}, set.read(query, 2))
	}
	if err != nil {
		return err
	}
	return query.Err()
}

// relayTargets is eachTarget for a visit that may run on another goroutine.
func (m *modification) relayTargets(set *setter, visit func(write.Row, []value.Value) error) (err error) {
	r := &relay{handle: func(all []value.Value) error {
		return visit(write.Row{Key: all[0].Bytes(), Cells: all[1].Bytes()}, all[2:])
	}}
	defer r.finish(&err)
	var all []value.Value
	return m.eachTarget(set, func(row write.Row, values []value.Value) error {
		all = append(append(all[:0], value.Blob(row.Key), value.Blob(row.Cells)), values...)
		return r.pass(all)
	})
}

// change carries out an UPDATE or DELETE.
func (m *modification) change() error {
	set, err := newSetter(m.Set, m.table.Position)
	if err == nil {
		err = m.noteEmptying(m.engine.ctx)
	}
	if err != nil {
		return err
	}
	if m.DeletesAll() && !m.table.Referred() {
		if m.changed, err = m.table.Count(); err == nil {
			m.table.Clear()
			m.next.inserts = repo.Inserts{}
		}
		return err
	}
	set.added = m.addedColumns(m.Set)
	isolated := m.table.Isolated(m.Mode)
	each := m.relayTargets
	if m.evaluatesEachRow() {
		each = m.eachTarget
	}
	taken := map[string]bool{} // the keys to which OR REPLACE has moved rows
	followed := m.table.Follow()
	return each(set, func(row write.Row, values []value.Value) (err error) {
		if !isolated {
			if row, err = m.rowNow(row, followed.Key(row.Key), set, values); row.Cells == nil || err != nil {
				return err
			}
		}
		if m.Verb == syntax.Delete {
			return m.wrote(row, m.table.Delete(row))
		}
		return m.wrote(m.updateOnce(row, set, values, taken))
	})
}

// rowNow returns a row that the statement found, as the changes to earlier rows have left it. It has no cells if it has gone.
// The values were worked out from the row as it was found, so it is an error if one would undo a foreign key's action.
func (m *modification) rowNow(found write.Row, key []byte, set *setter, values []value.Value) (now write.Row, err error) {
	now.Key = key
	if now.Cells, err = m.table.Get(key); now.Cells == nil || bytes.Equal(now.Key, found.Key) && bytes.Equal(now.Cells, found.Cells) {
		return now, err
	}
	if err := cmp.Or(m.oldRow.Reset(found.Key, found.Cells), m.row.Reset(now.Key, now.Cells)); err != nil {
		return now, err
	}
	for n, i := range set.columns {
		was := m.oldRow.Column(i)
		v, err := m.table.Columns[i].Type.Coerce(values[n])
		if err == nil && v.Equal(was) && !was.Equal(m.row.Column(i)) && m.table.RefersBy(i) {
			return now, fmt.Errorf("the UPDATE would put %s back in %s.%s, which its own cascade has changed: set the key and that column in separate statements",
				was, m.table.Name, m.table.Columns[i].Name)
		}
	}
	return now, nil
}

// updateOnce is update for a row of an UPDATE. It keeps up the keys that are taken.
func (m *modification) updateOnce(row write.Row, set *setter, values []value.Value, taken map[string]bool) (write.Row, error) {
	if taken[string(row.Key)] {
		if err := m.refuseSecondUpdate(row, set, values); err != nil {
			return write.Row{}, err
		}
	}
	written, err := m.update(row, set, values, m.Mode)
	if m.Mode == write.Replace && !bytes.Equal(written.Key, row.Key) {
		taken[string(written.Key)] = true
	}
	return written, err
}

// refuseSecondUpdate is for a row that has replaced one which was still to be updated. The values were worked out for
// that one, so they must change nothing.
func (m *modification) refuseSecondUpdate(row write.Row, set *setter, values []value.Value) error {
	if err := m.oldRow.Reset(row.Key, row.Cells); err != nil {
		return err
	}
	for n, i := range set.columns {
		if v, err := m.table.Columns[i].Type.Coerce(values[n]); err != nil || !v.Equal(m.oldRow.Column(i)) {
			return fmt.Errorf("UPDATE OR REPLACE moves a row of %s to %s, and the row there has yet to be updated itself: "+
				"move the rows to free keys first, or delete those that are in the way", m.table.Name, m.table.DescribeKey(row.Key))
		}
	}
	return nil
}

func (m *modification) updateVirtual(v *Virtual, next *State) error {
	switch {
	case m.Verb != syntax.Update && v.Refusal != "":
		return fmt.Errorf("can't %s in %s: %s", m.Verb, m.Table, v.Refusal)
	case m.Verb != syntax.Update || v.Update == nil:
		return fmt.Errorf("can't %s in %s: %w", m.Verb, m.Table, ErrReadOnly)
	case m.Returns():
		return fmt.Errorf("RETURNING is not supported on %s", m.Table)
	}
	set, err := newSetter(m.Set, func(name string) int {
		return slices.IndexFunc(v.Columns, func(c VirtualColumn) bool { return table.Fold(c.Name) == table.Fold(name) })
	})
	if err != nil {
		return err
	}
	byColumn := map[int]value.Value{}
	return m.eachTarget(set, func(row write.Row, values []value.Value) error {
		for n, i := range set.columns {
			byColumn[i] = values[n]
		}
		m.changed++
		return v.Update(m.engine.ctx, next, row.Key, byColumn)
	})
}
