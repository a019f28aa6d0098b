package query

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
)

// addReveal adds the function that gives the value of a sealed cell. Any other value stays as it is.
// It is DIRECTONLY, since a view is somebody else's SQL, and exports and linked files run it unasked.
func (e *engine) addReveal() error {
	err := e.conn.CreateFunction("reveal", 1, sqlite3.DIRECTONLY|sqlite3.DETERMINISTIC, func(ctx sqlite3.Context, args ...sqlite3.Value) {
		v, err := e.reveal(lite.Read(args[0]))
		if err != nil {
			ctx.ResultError(err)
			return
		}
		lite.Return(ctx, v)
	})
	return errors.Join(err, e.conn.CreateFunction(showFunction, 3, sqlite3.DIRECTONLY, func(ctx sqlite3.Context, args ...sqlite3.Value) {
		lite.Return(ctx, e.session.repo.Env.ShownIn(e.catalog.Table(args[0].Text()), args[1].Text(), lite.Read(args[2])))
	}))
}

// reveal fails at a cell that this laptop can't read. A query gets NULL instead if the laptop reads nothing of that group,
// or if the cell is damaged, and so has no value for anybody.
func (e *engine) reveal(cell value.Value) (value.Value, error) {
	if !value.LooksSealed(cell) {
		return cell, nil
	}
	keys := e.session.repo.Env.Keys
	v, isRead := keys.Reveal(cell)
	if isRead && v.IsNull() && e.writes && keys.IsHidden(cell) {
		return v, fmt.Errorf("reveal: %w", table.ErrHidden)
	}
	if isRead {
		return v, nil
	}
	if sealed, _ := value.SealedOf(cell); e.writes || keys.Reads(sealed.Group) && !keys.IsDamaged(cell) {
		return v, errors.New("reveal: this laptop can't read one of the cells, so the statement would go by NULL in its place")
	}
	return v, nil
}

// showFunction is table.Env's ShownIn.
const showFunction = "trail_shown"

// ConflictColumns returns what selects the columns of trail_conflicts, with the private values that this laptop can read.
func ConflictColumns(catalog *table.Catalog) []string {
	columns := slices.Clone(record.Columns())
	for i, name := range columns {
		if slices.Contains([]string{"base", "ours", "theirs"}, name) && catalog.Uses(value.KindPrivate) {
			columns[i] = fmt.Sprintf("%s(table_name, column_name, %s) AS %[2]s", showFunction, name)
		}
	}
	return columns
}

// noteMadePrivate is given the catalog that a statement leads to. It looks at the last commit too, for a table that was made again.
func (s *Session) noteMadePrivate(next *table.Catalog) {
	if !next.Uses(value.KindPrivate) {
		return
	}
	before := s.txn.state.Editor.Catalog()
	s.madePrivate = append(s.madePrivate, table.MadePrivate(before, next)...)
	if committed, err := s.repo.Graph.Catalog(s.txn.state.Work.Head); err == nil {
		told := table.MadePrivate(committed, before)
		isTold := func(name string) bool { return slices.Contains(told, name) }
		s.madePrivate = append(s.madePrivate, slices.DeleteFunc(table.MadePrivate(committed, next), isTold)...)
	}
}
