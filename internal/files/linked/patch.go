package linked

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/storage/tree"
)

// errUnseen means that a row is not as the base and the log say, since a program has switched the triggers off.
var errUnseen = errors.New("a row was changed without a record")

// A patcher changes single rows of one table. Each statement checks the values that it replaces.
type patcher struct {
	*sheet
	quoted string
	// former spells the rows as they were.
	former speller
	unique []int
	// statements are by their kind and columns.
	statements map[string]*sqlite3.Stmt
	// newRowid is set if the table hides its rowids.
	newRowid func() value.Value
	// late are the rows to insert once all others have let go of their keys.
	late    []lateRow
	all     []int
	columns []int
	args    []value.Value
	label   []byte
}

// A lateRow has the values of the layer's columns, and then those of the table's others if it has been there before.
type lateRow []value.Value

// withoutMeddling calls write while the file lacks the user's triggers that write to the survey's tables. It must end up as
// the commit is.
func (r *refresher) withoutMeddling(write func() error) error {
	tables := seq.Map(r.sheets, func(s *sheet) string { return s.name })
	if len(r.objects.writingTo(tables)) == 0 {
		return write()
	}
	now, err := readObjects(r.conn) // a table that is set aside has none
	if err != nil {
		return err
	}
	var drop, restore string
	for _, o := range now.writingTo(tables) {
		drop += "DROP TRIGGER " + sqltext.Quote(o.name) + ";"
		restore += o.sql + ";"
	}
	if err := r.conn.Exec(drop); err != nil {
		return err
	}
	return cmp.Or(write(), r.conn.Exec(restore))
}

func (s *sheet) newPatcher() *patcher {
	return &patcher{
		sheet: s, quoted: sqltext.Quote(s.name), former: newSpeller(s.Table, s.layer),
		unique: slices.Concat(uniqueColumns(s.Layout)...), statements: map[string]*sqlite3.Stmt{},
	}
}

func (r *refresher) patch(ctx context.Context, s *sheet, changes tree.Changes) error {
	p := s.newPatcher()
	defer p.close()
	for i := range s.names {
		p.all = append(p.all, i)
	}
	if hidesRowid(s.Layout, s.layer) {
		p.newRowid = func() value.Value { return r.newRowid(s.ID) }
	}
	// The log's triggers cost time even while they record nothing. Any others must run, such as those of a spatial index.
	triggers := slices.DeleteFunc(r.objects.on(s.name), func(o *object) bool { return o.kind != "trigger" || o.isOfLog() })
	if _, err := r.conn.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, len(triggers) > 0); err != nil {
		return err
	}
	if err := p.tidy(r.Discard); err != nil {
		return err
	}
	task := progress.Start(ctx, "refreshing "+s.Name, progress.Rows, 0)
	defer task.End()
	before := r.Rows
	for c, err := range table.DiffByID(changes) {
		if err == nil {
			err = p.change(c)
		}
		if err != nil {
			return err
		}
		task.Add(1)
		r.Rows++
	}
	for _, row := range p.late {
		if err := p.insert(row); err != nil {
			return err
		}
	}
	if r.Rows == before && len(s.rows) == 0 && !s.isBulk {
		return nil
	}
	return s.layer.Touch(r.conn)
}

func (p *patcher) close() {
	for _, stmt := range p.statements {
		_ = stmt.Close() // it repeats the error of the last run
	}
}

// statement returns the one of a kind for some columns, whose text it asks for only once.
func (p *patcher) statement(kind byte, columns []int, sql func() string) (stmt *sqlite3.Stmt, err error) {
	p.label = append(p.label[:0], kind)
	for _, i := range columns {
		p.label = binary.AppendUvarint(p.label, uint64(i))
	}
	if stmt = p.statements[string(p.label)]; stmt != nil {
		return stmt, nil
	}
	const most = 256
	if len(p.statements) == most {
		p.close()
		clear(p.statements)
	}
	if stmt, err = lite.Prepare(p.file.conn, sql()); err == nil {
		p.statements[string(p.label)] = stmt
	}
	return stmt, err
}

// run runs a statement that must change one row.
func (p *patcher) run(kind byte, columns []int, args []value.Value, sql func() string) error {
	stmt, err := p.statement(kind, columns, sql)
	if err == nil {
		err = execute(stmt, args)
	}
	if err == nil && p.file.conn.Changes() != 1 {
		return errUnseen
	}
	return err
}

// differing returns the columns in which two rows differ. They are valid until the next call.
func (p *patcher) differing(was, now []value.Value) []int {
	p.columns = p.columns[:0]
	for i := range was {
		if !same(was[i], now[i]) {
			p.columns = append(p.columns, i)
		}
	}
	return p.columns
}

// tidy spells the edited rows as the database has taken them, so that a point and its columns agree again. With discard
// it puts back the rows that can't be read.
func (p *patcher) tidy(discard bool) error {
	for _, r := range p.rows {
		if !r.isFound || r.problem != nil && !discard {
			continue
		}
		if err := p.respell(r); err != nil {
			return err
		}
	}
	return nil
}

func (p *patcher) respell(r *row) error {
	const where = " WHERE _rowid_ = ?"
	rowid := value.Int(r.rowid)
	if r.cells == nil {
		return p.run('x', nil, []value.Value{rowid}, func() string { return "DELETE FROM " + p.quoted + where })
	}
	now, err := p.spell(r.storedKey, r.cells)
	if err != nil {
		return err
	}
	columns := p.differing(r.values.values(), now)
	if len(columns) == 0 {
		return nil
	}
	return p.run('t', columns, append(pick(now, columns), rowid), func() string { return p.updateOf(columns) + where })
}

func (p *patcher) updateOf(columns []int) string {
	return "UPDATE " + p.quoted + " SET " + list(pick(p.names, columns), "@ = ?", ", ")
}

// whereStill returns a condition on the key, and on some columns.
func (p *patcher) whereStill(columns []int) string {
	return p.whereKey() + list(pick(p.names, columns), " AND +@ IS ? COLLATE BINARY", "")
}

func (p *patcher) appendArgs(row []value.Value, columns ...[]int) {
	for _, some := range columns {
		for _, i := range some {
			p.args = append(p.args, row[i])
		}
	}
}

func (p *patcher) change(c table.RowChange) (err error) {
	var was, now []value.Value
	if c.Old != nil {
		was, err = p.former.spell(c.OldKey, c.Old)
	}
	if c.New != nil && err == nil {
		now, err = p.spell(c.NewKey, c.New)
	}
	switch {
	case err != nil:
		return err
	case now == nil:
		return p.delete(was)
	case was != nil:
		return p.update(was, now)
	case p.newRowid != nil:
		now = append(now, p.newRowid())
	}
	if err = p.insert(now); errors.Is(err, errUnseen) {
		p.late = append(p.late, kept(now))
		return nil
	}
	return err
}

func (p *patcher) delete(was []value.Value) error {
	p.args = p.args[:0]
	p.appendArgs(was, p.key, p.all)
	return p.run('d', nil, p.args, func() string { return "DELETE FROM " + p.quoted + p.whereStill(p.all) })
}

// others returns the table's columns that are not the layer's: its rowid or feature id, and those that were added.
func (p *patcher) others() []string {
	others := slices.DeleteFunc(slices.Clone(p.present), func(name string) bool { return hasName(p.names, name) })
	if p.newRowid != nil {
		return slices.Insert(others, 0, rowidColumn)
	}
	return others
}

func (p *patcher) insert(row lateRow) error {
	return p.run('i', []int{len(row)}, row, func() string {
		names := slices.Concat(p.names, p.others())[:len(row)]
		return "INSERT INTO " + p.quoted + " (" + commas(names) + ") VALUES (" + list(names, "?", ", ") + ") ON CONFLICT DO NOTHING"
	})
}

func (p *patcher) update(was, now []value.Value) error {
	columns := p.differing(was, now)
	if len(columns) == 0 {
		return nil
	}
	if overlap(columns, p.unique) {
		return p.lift(was, now)
	}
	p.args = p.args[:0]
	p.appendArgs(now, columns)
	p.appendArgs(was, p.key, columns)
	return p.run('u', columns, p.args, func() string { return p.updateOf(columns) + p.whereStill(columns) })
}

// lift takes out a row that may swap its key with another, to be put back later with its feature id.
func (p *patcher) lift(was, now []value.Value) error {
	stmt, err := p.statement('s', nil, func() string {
		return "SELECT " + commas(append(p.others(), "")) + " FROM " + p.quoted + p.whereKey()
	})
	if err != nil {
		return err
	}
	err = query(stmt, pick(was, p.key), func(others []value.Value) error {
		p.late = append(p.late, kept(slices.Concat(now, others[:len(others)-1])))
		return nil
	})
	return cmp.Or(err, p.delete(was))
}
