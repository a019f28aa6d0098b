package linked

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/sqlitefile"
	"tabletrail/internal/query/lite"
)

// A table is made again if its definition has changed, or another program has rewritten it. Its rows keep their feature
// ids or rowids, and their cells in the columns that were added to the file.

// sameInFile reports whether a file declares two versions of a table alike.
func sameInFile(a, b table.Schema) bool {
	declared := func(s table.Schema) table.Schema {
		s = s.Clone()
		s.Checks = nil
		s.Indexes = slices.DeleteFunc(s.Indexes, func(index table.Index) bool { return !index.Unique })
		return s.Clone()
	}
	return reflect.DeepEqual(declared(a), declared(b))
}

func (s *sheet) asideName() string { return fmt.Sprintf("trail_old_%x", string(s.ID)) }

// setAside frees a table's name, and those of its indexes and triggers.
func (r *refresher) setAside(s *sheet) error {
	if err := sqlitefile.Unlist(r.conn, s.Name); err != nil || s.name == "" {
		return err
	}
	var statements []string
	for _, o := range append(r.objects.on(s.name), r.objects.carriedOff(s.Layout)...) {
		statements = append(statements, "DROP "+o.kind+" IF EXISTS "+sqltext.Quote(o.name))
	}
	statements = append(statements, "ALTER TABLE "+sqltext.Quote(s.name)+" RENAME TO "+s.asideName())
	return errors.Join(sqlitefile.Unlist(r.conn, s.name), r.conn.Exec(strings.Join(statements, ";")))
}

func (r *refresher) rebuild(ctx context.Context, whole sqlitefile.Whole, j job) error {
	heir := newHeir(j)
	if j.to.Layout != nil {
		if err := r.add(ctx, whole, heir); err != nil {
			return fmt.Errorf("%s: %w", j.to.Name, plain(err))
		}
	}
	s := j.from
	if s == nil || s.name == "" {
		return nil
	}
	if heir.key != nil || len(s.added()) == 0 {
		return r.conn.Exec("DROP TABLE " + s.asideName())
	}
	name := s.name + "_" + r.Commit.Short()
	r.Notes = append(r.Notes, fmt.Sprintf("%s is gone or has another key, so the columns that were added to it are kept in %s", s.name, name))
	return r.conn.Exec(fmt.Sprintf("CREATE TABLE %s AS SELECT %s FROM %s; DROP TABLE %[3]s",
		sqltext.Quote(name), commas(slices.Concat(pick(s.names, s.key), s.added())), s.asideName()))
}

// add makes a table, and fills it.
func (r *refresher) add(ctx context.Context, whole sqlitefile.Whole, h *heir) (err error) {
	if h.layer, err = whole.AddTable(r.conn, h.at); err != nil {
		return err
	}
	if h.from != nil && h.layer.FeatureID != "" {
		if err := r.skipUsedIDs(h.from, h.to.Name); err != nil {
			return err
		}
	}
	if err := r.fill(ctx, h); err != nil {
		return err
	}
	if err := r.renameParked(h); err != nil {
		return err
	}
	if h.from != nil {
		r.restoreObjects(h.from)
	}
	return watch(r.conn, h.to.Layout, h.layer)
}

// skipUsedIDs keeps a new table from giving out any feature id that the old one has.
func (r *refresher) skipUsedIDs(s *sheet, name string) error {
	all, err := highestIDs(r.conn)
	if err != nil {
		return err
	}
	highest := max(all[s.asideName()], r.Tables[s.ID].Highest+int64(len(s.rows)))
	return cmp.Or(
		sqlitefile.Run(r.conn, "DELETE FROM sqlite_sequence WHERE name = ?", value.Text(name)),
		sqlitefile.Run(r.conn, "INSERT INTO sqlite_sequence VALUES (?, ?)", value.Text(name), value.Int(highest)))
}

// restoreObjects makes again the indexes and triggers that somebody had added to a table.
func (r *refresher) restoreObjects(s *sheet) {
	for _, o := range r.objects.on(s.name) {
		if o.isOwn() || strings.HasPrefix(o.name, "rtree_") {
			continue
		}
		if err := sqlitefile.Run(r.conn, o.sql); err != nil {
			r.Notes = append(r.Notes, fmt.Sprintf("the %s %s no longer fits %s, and is gone: %s", o.kind, o.name, s.name, o.sql))
		}
	}
}

// An heir finds, for each row of a new table, the row that it was in the old one.
type heir struct {
	job
	layer *sqlitefile.Layer
	// key has the new table's positions of the old one's key. It is nil if no row can be found.
	key []int
	// former has, by their new keys, the rows that were under another. One that is new has no cells.
	former map[string]table.RowChange
}

func newHeir(j job) *heir {
	h := &heir{job: j, former: map[string]table.RowChange{}}
	if j.changes == nil || j.from.name == "" || slices.Contains(pick(j.from.names, j.from.key), "") {
		return h
	}
	if j.from.Keyless() && j.to.Keyless() {
		h.key = keyColumns(j.to.Layout)
	}
	sources := table.MatchColumns(j.from.Layout, j.to.Layout)
	for _, i := range j.from.KeyColumns {
		h.key = append(h.key, slices.Index(sources, i))
	}
	if slices.Contains(h.key, -1) {
		h.key = nil
	}
	return h
}

// inherited returns the columns that come from the old table, under their old names and their new. A table that another
// program has written may have any feature ids, so those don't.
func (h *heir) inherited() (from, to []string) {
	if h.key == nil {
		return nil, nil
	}
	from = h.from.added()
	for _, name := range from {
		for hasName(h.layer.Columns, name) || hasName(to, name) || name == h.layer.FeatureID {
			name += "_"
		}
		to = append(to, name)
	}
	if h.from.watcher != nil && h.layer.FeatureID != "" {
		return append(from, h.from.layer.FeatureID), append(to, h.layer.FeatureID)
	}
	return from, to
}

// insertSQL readies the new table, and returns the statement that adds a row. After the row's values it takes a new rowid if
// the table hides those, and then the old key if it inherits anything.
func (r *refresher) insertSQL(h *heir) (sql string, inherits bool, err error) {
	name := sqltext.Quote(h.to.Name)
	from, to := h.inherited()
	columns, values := h.layer.Columns, list(h.layer.Columns, "?", ", ")
	isHidden := hidesRowid(h.to.Layout, h.layer)
	if isHidden {
		columns = append(slices.Clip(columns), rowidColumn)
		values += ", " + h.rowidSQL()
	}
	sql = fmt.Sprintf("INSERT OR FAIL INTO %s (%s) SELECT %s", name, commas(slices.Concat(columns, to)), values)
	if h.key == nil || len(from) == 0 && !isHidden {
		return sql, false, nil
	}
	old, key := h.from.asideName(), pick(h.from.names, h.from.key)
	var statements []string
	if h.from.watcher == nil || h.from.Keyless() {
		statements = append(statements, fmt.Sprintf("CREATE INDEX %s_key ON %[1]s (%s)", old, commas(key)))
	}
	err = sqlitefile.Each(r.conn, "PRAGMA table_info("+old+")", func(s *sqlite3.Stmt) error {
		if at := slices.Index(from, s.ColumnText(1)); at >= 0 && to[at] != h.layer.FeatureID {
			statements = append(statements, fmt.Sprintf("ALTER TABLE %s ADD COLUMN %s %s", name, sqltext.Quote(to[at]), s.ColumnText(2)))
		}
		return nil
	})
	for _, statement := range statements {
		err = cmp.Or(err, sqlitefile.Run(r.conn, statement))
	}
	return fmt.Sprintf("%s%s FROM (SELECT 1) LEFT JOIN %s ON %s LIMIT 1", sql, list(from, ", @", ""), old, list(key, "@ = ?", " AND ")), true, err
}

// rowidSQL returns an expression for a row's old rowid, or else the new one that is bound. In a table that another program
// has written, two keys may find one row.
func (h *heir) rowidSQL() string {
	switch {
	case h.key == nil:
		return "?"
	case h.from.watcher != nil:
		return fmt.Sprintf("coalesce(%s._rowid_, ?)", h.from.asideName())
	}
	return fmt.Sprintf("coalesce(nullif(%[1]s._rowid_, (SELECT _rowid_ FROM %[2]s WHERE _rowid_ = %[1]s._rowid_)), ?)", h.from.asideName(), sqltext.Quote(h.to.Name))
}

func (h *heir) findFormer() error {
	for c, err := range table.DiffByID(h.changes) {
		if err != nil {
			return err
		}
		if c.Old == nil || c.Moved() {
			h.former[string(c.NewKey)] = table.RowChange{OldKey: slices.Clone(c.OldKey), Old: slices.Clone(c.Old)}
		}
	}
	return nil
}

// appendOldKey appends to a row the key that the old table has it under.
func (h *heir) appendOldKey(row []value.Value, key []byte, former *speller) ([]value.Value, error) {
	c, hasChanged := h.former[string(key)]
	switch {
	case !hasChanged:
		return append(row, pick(row, h.key)...), nil
	case c.Old == nil:
		return append(row, make([]value.Value, len(h.key))...), nil
	}
	was, err := former.spell(c.OldKey, c.Old)
	if err != nil {
		return nil, err
	}
	return append(row, pick(was, h.key)...), nil
}

func (r *refresher) fill(ctx context.Context, h *heir) error {
	sql, inherits, err := r.insertSQL(h)
	if err == nil && inherits {
		err = h.findFormer()
	}
	if err != nil {
		return err
	}
	stmt, err := lite.Prepare(r.conn, sql)
	if err != nil {
		return err
	}
	defer stmt.Close()
	task := progress.Start(ctx, "writing "+h.to.Name, progress.Rows, 0)
	defer task.End()
	now, former := newSpeller(h.to, h.layer), newSpeller(h.to, h.layer)
	cursor := h.to.Rows.Sweeper()
	for ok := cursor.Seek(nil); ok; ok = cursor.Next() {
		row, err := now.spell(cursor.Key(), cursor.Value())
		if hidesRowid(h.to.Layout, h.layer) {
			row = append(row, r.newRowid(h.to.ID))
		}
		if err == nil && inherits {
			row, err = h.appendOldKey(row, cursor.Key(), &former)
		}
		if err == nil {
			err = execute(stmt, row)
		}
		if err != nil {
			return err
		}
		task.Add(1)
		r.Rows++
	}
	return cursor.Err()
}
