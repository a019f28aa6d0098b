package linked

import (
	"cmp"
	"context"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/sqlitefile"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/storage/tree"
)

// A row has cells that only the file knows: its feature id, and those in the columns that were added there. A row that a
// refresh removes may come back, as after a switch of branch. So those cells are parked until then, under a hash of its ID.
const (
	parkedTable  = "trail_parked"
	createParked = "CREATE TABLE IF NOT EXISTS " + parkedTable + " (tbl TEXT, spot INTEGER, name TEXT, cell BLOB, UNIQUE (tbl, spot, name))"
)

// parkedAs returns what the table has for a row, once for each of its births.
func (f *File) parkedAs(id table.RowID) (spots []value.Value) {
	for _, birth := range id.Births() {
		spots = append(spots, value.Int(int64(spotOf(f.salt, id.First, table.ID(birth.Mark(nil))))))
	}
	return spots
}

// park keeps those of the rows that a job removes. A row that leaves a part for the rest of the survey takes them along.
func (r *refresher) park(j job) error {
	h, s := newHeir(j), j.from
	names := s.added()
	if s.watcher != nil && hasName(s.present, s.layer.FeatureID) {
		names = append(names, s.layer.FeatureID)
	}
	if h.key == nil || len(names) == 0 {
		return nil
	}
	left, err := r.leavers(j)
	if err != nil {
		return err
	}
	p := s.newPatcher()
	defer p.close()
	for c, err := range table.DiffByID(j.changes) {
		if err != nil {
			return err
		}
		if c.New != nil || left[c.ID()] {
			continue
		}
		key, err := h.keyInFile(c)
		if err != nil {
			return err
		}
		if err := p.parkRow(names, append([]value.Value{value.Text(string(j.to.ID)), r.parkedAs(c.ID())[0]}, key...)); err != nil {
			return err
		}
	}
	return nil
}

// leavers returns the rows that a job removes from a part, and that the survey still has under any key.
func (r *refresher) leavers(j job) (map[table.RowID]bool, error) {
	left := map[table.RowID]bool{}
	if r.next.Part.IsWhole() {
		return left, nil
	}
	all := r.survey.At(r.survey.Catalog.PositionOf(j.to.ID)).Rows
	sought := map[string][]table.RowID{} // by their first keys
	for c, err := range table.DiffByID(j.changes) {
		if err != nil {
			return nil, err
		}
		if c.New != nil {
			continue
		}
		id := c.ID()
		switch cells, isThere, err := all.Get(c.OldKey); {
		case err != nil:
			return nil, err
		case isThere && table.IDOf(c.OldKey, cells).Is(id):
			left[id] = true
		default:
			sought[id.First] = append(sought[id.First], id)
		}
	}
	cursor := all.Cursor()
	for more := len(sought) > 0 && cursor.Seek(nil); more; more = cursor.Next() {
		other := table.IDOf(cursor.Key(), cursor.Value())
		for _, id := range sought[other.First] {
			left[id] = left[id] || id.Is(other)
		}
	}
	return left, cursor.Err()
}

// keyInFile returns the key under which the old table has a row that ends.
func (h *heir) keyInFile(c table.RowChange) ([]value.Value, error) {
	row := h.to.NewRow()
	if err := row.Reset(c.OldKey, c.Old); err != nil {
		return nil, err
	}
	if h.to.Keyless() && h.from.Keyless() {
		return []value.Value{hiddenKeyOf(row)}, nil
	}
	values := make([]value.Value, len(h.from.Columns))
	for n, i := range h.from.key {
		if was, err := h.from.Columns[i].Type.Coerce(row.Column(h.key[n])); err == nil { // its type may have changed
			values[i] = was
		}
	}
	return pick(h.from.spelling.Spell(values), h.from.key), nil
}

// parkRow is given the table's ID, the row's spot and its key.
func (p *patcher) parkRow(names []string, args []value.Value) error {
	if len(p.statements) == 0 {
		if err := p.file.conn.Exec(createParked); err != nil {
			return err
		}
	}
	for n, name := range names {
		stmt, err := p.statement('p', []int{n}, func() string {
			return "REPLACE INTO " + parkedTable + " SELECT ?, ?, " + value.Text(name).String() + ", " + sqltext.Quote(name) + " FROM " + p.quoted + p.whereKey()
		})
		if err == nil {
			err = execute(stmt, args)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// renameParked follows the added columns that get other names in a new table. The last goes first, since an earlier one may take its name.
func (r *refresher) renameParked(h *heir) error {
	const update = "UPDATE OR REPLACE " + parkedTable + " SET name = ? WHERE tbl = ? AND name = ?"
	from, to := h.inherited()
	for i, name := range slices.Backward(from) {
		if name == to[i] {
			continue
		}
		err := cmp.Or(r.conn.Exec(createParked), sqlitefile.Run(r.conn, update, value.Text(to[i]), value.Text(string(h.to.ID)), value.Text(name)))
		if err != nil {
			return err
		}
	}
	return nil
}

// unparkAll gives their cells back to the rows that some jobs have added.
func (r *refresher) unparkAll(ctx context.Context, jobs []job) error {
	if r.objects.table(parkedTable) == nil {
		return nil
	}
	grids, err := Grids(ctx, r.target)
	if err != nil {
		return err
	}
	layers, err := sqlitefile.Layers(r.conn, grids)
	if err == nil { // a spatial index follows a feature id by its triggers
		_, err = r.conn.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, true)
	}
	for _, j := range jobs {
		if err == nil && j.changes != nil {
			err = r.withoutMeddling(func() error { return r.unpark(j, layers[j.at]) })
		}
	}
	return err
}

func (r *refresher) unpark(j job, layer *sqlitefile.Layer) error {
	own := " FROM " + parkedTable + " WHERE tbl = " + value.Text(string(j.to.ID)).String() + " AND spot = ?"
	find, err := lite.Prepare(r.conn, "SELECT name, cell"+own)
	if err != nil {
		return err
	}
	defer find.Close()
	objects, err := readObjects(r.conn)
	at := objects.placeOf(j.to.Layout)
	present, columnsErr := columnsOf(r.conn, at.name)
	if err := cmp.Or(err, columnsErr); err != nil {
		return err
	}
	key, speller := keyColumns(j.to.Layout), newSpeller(j.to, layer)
	where := " WHERE " + list(pick(at.namesOf(layer.Columns, present), key), "@ IS ?", " AND ")
	restore := func(c table.RowChange, spot value.Value) error {
		var names []string
		var cells []value.Value
		err := query(find, []value.Value{spot}, func(parked []value.Value) error {
			if name := string(parked[0].Bytes()); hasName(present, name) && !hasName(at.namesOf(layer.Columns, present), name) {
				names, cells = append(names, name), append(cells, parked[1].Clone())
			}
			return nil
		})
		if len(names) == 0 || err != nil {
			return err
		}
		row, err := speller.spell(c.NewKey, c.New)
		if err != nil {
			return err
		}
		for i, name := range names { // one by one, since a table that was replaced may have given the feature id away
			update := "UPDATE OR IGNORE " + sqltext.Quote(at.name) + " SET " + sqltext.Quote(name) + " = ?" + where
			err = cmp.Or(err, sqlitefile.Run(r.conn, update, slices.Concat(cells[i:i+1], pick(row, key))...))
		}
		return cmp.Or(err, sqlitefile.Run(r.conn, "DELETE"+own, spot))
	}
	return r.eachArrival(j.changes, restore)
}

// eachArrival visits each row that some changes add, with each spot at which it may be parked.
func (f *File) eachArrival(changes tree.Changes, visit func(table.RowChange, value.Value) error) error {
	for c, err := range table.DiffByID(changes) {
		if err == nil && c.Old == nil {
			for _, spot := range f.parkedAs(c.ID()) {
				err = cmp.Or(err, visit(c, spot))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
