package ui

import (
	"context"
	"errors"

	"tabletrail"
	"tabletrail/internal/query"
	"tabletrail/internal/sqltext"
)

// sqlRows is the most rows that the SQL box shows.
const sqlRows = 500

type sqlResult struct {
	// Columns and Rows are those of the last statement that has any. More means that rows were left out.
	Columns []column `json:"columns"`
	Rows    [][]cell `json:"rows"`
	More    bool     `json:"more"`
	// Unsaved means that the script writes, which the request didn't allow. Changed then counts the rows that it would
	// change, or is -1 if that can't be tried.
	Unsaved bool  `json:"unsaved"`
	Changed int64 `json:"changed"`
}

// runSQL runs a script, all or nothing. Unless Write is set, one that writes is only tried.
func runSQL(ctx context.Context, db *tabletrail.DB, in struct {
	SQL   string
	Write bool
}) (sqlResult, error) {
	if query.LeavesOpen(in.SQL) {
		return sqlResult{}, errors.New("the script begins a transaction that it doesn't end")
	}
	session := query.NewSession(db.Internal(), query.Options{ReadOnly: !in.Write})
	defer session.Close()
	result, err := runScript(ctx, session, in.SQL)
	if in.Write || !errors.Is(err, query.ErrReadOnly) {
		return result, err
	}
	for statement := range sqltext.Split(in.SQL) {
		if sqltext.First(statement.Text).Is("BEGIN", "COMMIT", "END", "ROLLBACK") {
			return sqlResult{Unsaved: true, Changed: -1}, nil
		}
	}
	trial := query.NewSession(db.Internal(), query.Options{})
	defer trial.Close() // which rolls back
	if err := trial.Begin(ctx, false); err != nil {
		return sqlResult{}, err
	}
	result, err = runScript(ctx, trial, in.SQL)
	result.Unsaved = true
	return result, err
}

func runScript(ctx context.Context, session *query.Session, script string) (result sqlResult, err error) {
	done, err := session.Run(ctx, script, func(rows *query.Rows) error {
		result = sqlResult{Rows: [][]cell{}}
		for _, c := range rows.Columns() {
			shown := column{Name: c.Name}
			if c.Type.Kind != 0 {
				shown.Type = c.Type.String()
			}
			result.Columns = append(result.Columns, shown)
		}
		for rows.Next() {
			if result.More = len(result.Rows) == sqlRows; result.More {
				break
			}
			result.Rows = append(result.Rows, clipAll(rows.Values(), 10*glance))
		}
		return rows.Close()
	})
	result.Changed = done.Changed
	return result, err
}
