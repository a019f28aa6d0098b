package linked

import (
	"bytes"
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/passed"
	"tabletrail/internal/files/sqlitefile"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/storage/tree"
)

// The table has the last word on its rows. The log only says which row is which, and where to look.

// compare makes held what the table has. If the log is complete, it reads only the rows that this names.
func (s *sheet) compare(ctx context.Context) (err error) {
	if at := slices.IndexFunc(s.key, func(i int) bool { return s.names[i] == "" }); at >= 0 {
		return refuse("it was written again without the column %s, which says which row is which", s.layer.Columns[s.key[at]])
	}
	if s.isComplete {
		err = s.lookUp()
	} else {
		err = s.scan(ctx)
	}
	if err != nil {
		return err
	}
	for _, r := range s.rows {
		if !r.isFound && r.values != nil {
			s.set(r, nil)
		}
	}
	logged := s.held
	if err := s.settle(ctx, s.file.unloggedBirth()); err != nil {
		return err
	}
	return s.endPassed(ctx, logged)
}

func (s *sheet) selectRows() string {
	return "SELECT " + commas(s.names) + ", _rowid_ FROM " + sqltext.Quote(s.name)
}

func (s *sheet) whereKey() string { return " WHERE " + list(pick(s.names, s.key), "@ IS ?", " AND ") }

func (s *sheet) lookUp() error {
	if len(s.rows) == 0 {
		return nil
	}
	stmt, err := lite.Prepare(s.file.conn, s.selectRows()+s.whereKey())
	if err != nil {
		return err
	}
	defer stmt.Close()
	for _, name := range slices.Sorted(maps.Keys(s.rows)) {
		err := query(stmt, s.rows[name].key.values(), func(found []value.Value) error {
			if s.nameOf(pick(found, s.key)) != name { // a collation takes it for equal
				return nil
			}
			return s.observe(name, found)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// observe notes a row of selectRows. A second one under a key is new.
func (s *sheet) observe(name string, found []value.Value) error {
	values, rowid := found[:len(found)-1], found[len(found)-1].Int()
	if r := s.rows[name]; r != nil && r.isFound {
		name = fmt.Sprint(unreadKey, "row ", rowid)
	}
	r, err := s.rowAt(name, nil)
	if err != nil {
		return err
	}
	r.rowid, r.isFound = rowid, true
	if now := pack(values); !bytes.Equal(r.values, now) {
		s.set(r, now)
	}
	r.key = pack(pick(values, s.key))
	return nil
}

// scan compares every row of the table.
func (s *sheet) scan(ctx context.Context) error {
	count, err := s.Rows.Count()
	if err != nil {
		return err
	}
	task := progress.Start(ctx, "comparing "+s.Name, progress.Rows, count)
	defer task.End()
	if err := s.noteRepeatedKeys(); err != nil {
		return err
	}
	seed := maphash.MakeSeed()
	var unchanged []uint64
	var found, key []value.Value
	isEmpty := true
	err = sqlitefile.Each(s.file.conn, s.selectRows(), func(stmt *sqlite3.Stmt) error {
		task.Add(1)
		isEmpty = false
		found = lite.AppendRow(found[:0], stmt)
		key = key[:0]
		for _, i := range s.key {
			key = append(key, found[i])
		}
		name := s.nameOf(key)
		if is, err := s.isAsInBase(name, found); is || err != nil {
			unchanged = append(unchanged, maphash.String(seed, name[1:]))
			return err
		}
		return s.observe(name, found)
	})
	if err != nil {
		return err
	}
	if isEmpty && s.watcher == nil && !s.held.Root().IsZero() {
		return refuse("it was made again and left empty, as by a program that has failed or not finished")
	}
	return s.noteMissing(seed, unchanged, count)
}

// noteRepeatedKeys has scan observe each row whose key another has too.
func (s *sheet) noteRepeatedKeys() error {
	if s.watcher != nil && !s.Keyless() { // its definition allows none
		return nil
	}
	key := commas(pick(s.names, s.key))
	sql := fmt.Sprintf("SELECT %s FROM %s GROUP BY %[1]s HAVING count(*) > 1", key, sqltext.Quote(s.name))
	return sqlitefile.Each(s.file.conn, sql, func(stmt *sqlite3.Stmt) error {
		_, err := s.rowAt(s.nameOf(lite.AppendRow(nil, stmt)), nil)
		return err
	})
}

// isAsInBase reports whether a row that the log doesn't name is just as it was written.
func (s *sheet) isAsInBase(name string, found []value.Value) (bool, error) {
	if s.rows[name] != nil {
		return false, nil
	}
	key, cells, err := s.inBase(name)
	if cells == nil {
		return false, err
	}
	spelled, err := s.spell(key, cells)
	return err == nil && slices.EqualFunc(spelled, found[:len(spelled)], same), err
}

// noteMissing adds to rows those of the base, which has count, that are neither there yet nor unchanged.
func (s *sheet) noteMissing(seed maphash.Seed, unchanged []uint64, count int64) error {
	for _, r := range s.rows {
		if r.from != nil {
			count--
		}
	}
	if count == int64(len(unchanged)) && s.watcher != nil {
		return nil
	}
	slices.Sort(unchanged)
	cursor := s.Rows.Sweeper()
	for ok := cursor.Seek(nil); ok; ok = cursor.Next() {
		if _, found := slices.BinarySearch(unchanged, maphash.Bytes(seed, cursor.Key())); found {
			continue
		}
		if _, err := s.rowAt(storedKey+string(cursor.Key()), nil); err != nil {
			return err
		}
	}
	return cursor.Err()
}

// endPassed is for edits that the log doesn't have. A row that seems to have taken another's key is a new row, so that other
// work on the old one clashes, and doesn't land on it.
func (s *sheet) endPassed(ctx context.Context, logged tree.Tree) error {
	moves, err := passed.Keys(ctx, s.catalog, s.Layout, logged, s.held)
	edits := map[string][]byte{}
	for i := 0; i < len(moves) && err == nil; i++ {
		var cells []byte
		cells, _, err = s.held.Get(moves[i].To)
		edits[string(moves[i].To)] = s.file.unloggedBirth().OfQuery().Mark(cells) // so that one answer settles them all
	}
	if len(edits) == 0 || err != nil {
		return err
	}
	s.births = append(s.births, s.file.unloggedBirth())
	s.held, err = apply(ctx, s.held, edits)
	return err
}
