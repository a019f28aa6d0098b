package query

import (
	"context"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/ddl"
	"tabletrail/internal/query/dml"
	"tabletrail/internal/query/syntax"
	"tabletrail/internal/query/write"
	"tabletrail/internal/repo"
)

// define carries out CREATE, ALTER or DROP.
func (s *Session) define(ctx context.Context, sql string) error {
	outcome, err := s.reshape(ctx, sql)
	if err != nil {
		return err
	}
	return s.complete(ctx, outcome)
}

// complete makes an outcome the transaction's state, and does what it leaves to do.
func (s *Session) complete(ctx context.Context, outcome ddl.Outcome) error {
	next := s.txn.state.clone()
	next.inserts = repo.Inserts{}
	outcome, err := next.adoptNamesakes(ctx, outcome)
	if err != nil {
		return err
	}
	if err := next.rekeyAdditions(ctx, outcome.Data); err != nil {
		return err
	}
	if s.txn.deferred != nil {
		before, err := next.Editor.Snapshot(ctx)
		if err != nil {
			return err
		}
		s.txn.deferred = s.txn.deferred.Rewritten(before, outcome.Data)
	}
	s.noteMadePrivate(outcome.Data.Catalog)
	next.Editor = outcome.Data.Edit()
	if outcome.Then != "" {
		s.txn.state = next
		if _, err := s.modify(ctx, outcome.Then, sqltext.Tokens(outcome.Then), nil); err != nil {
			return err
		}
		next = s.txn.state
	}
	w := write.New(ctx, next.Editor, s.rules())
	for _, link := range outcome.Unchecked {
		w.CheckAllRows(link)
	}
	return s.advance(ctx, next, w)
}

func (s *Session) reshape(ctx context.Context, sql string) (outcome ddl.Outcome, err error) {
	data, err := s.txn.state.Editor.Snapshot(ctx)
	if err != nil {
		return outcome, err
	}
	e, err := s.engine(ctx)
	if err != nil {
		return outcome, err
	}
	defer e.release()
	defer e.translateError(&err)
	return ddl.Apply(ctx, e, data, sql)
}

// Try implements ddl.Engine.
func (e *engine) Try(query string) error {
	_, err := e.prepare(query, nil)
	return err
}

// Declare implements ddl.Engine.
func (e *engine) Declare(conn *sqlite3.Conn, sql string) error {
	for _, t := range sqltext.Tokens(sql) {
		name := table.Fold(t.Unquoted())
		if v := e.virtual(name); v != nil && t.IsName() {
			if err := e.tables.RegisterSource(conn, name, e.source(v)); err != nil {
				return err
			}
		}
	}
	return nil
}

// Describe implements ddl.Engine. A column keeps the type of the one that it shows if its values fit that, and
// otherwise gets the plainest type that holds them. One without values goes by its expression.
func (e *engine) Describe(query string) ([]table.Column, error) {
	stmt, err := e.prepare(query, nil)
	if err != nil {
		return nil, err
	}
	shown := e.columns(stmt)
	rows, err := e.run(stmt, nil)
	if err != nil {
		return nil, err
	}
	classes := make([]value.Class, len(shown))
	hasOthers := make([]bool, len(shown))
	for rows.Step() {
		for i := range shown {
			v := rows.Column(i)
			classes[i] = max(classes[i], v.Class())
			hasOthers[i] = hasOthers[i] || !isFileOrNull(v)
			if shown[i].Type.Kind != 0 && !fitsAsItIs(v, shown[i].Type) {
				shown[i].Type = value.Type{}
			}
		}
	}
	if err := rows.Err(); err != nil {
		return nil, err
	}
	for i := range shown {
		if shown[i].Type.Kind == 0 && classes[i] == value.ClassText && !hasOthers[i] {
			shown[i].Type.Kind = value.KindFile
		}
	}
	return designColumns(query, shown, classes)
}

func fitsAsItIs(v value.Value, t value.Type) bool {
	fitted, err := t.Coerce(v)
	return err == nil && fitted.Equal(v)
}

func isFileOrNull(v value.Value) bool {
	f, ok := value.FileOf(v)
	return v.IsNull() || ok && f.Value().Equal(v) && f.Name == value.CleanFileName(f.Name)
}

// designColumns names and types the columns of a query, given the widest class of each one's values.
func designColumns(query string, shown []Column, classes []value.Class) (columns []table.Column, err error) {
	for i, c := range shown {
		if c.Type.Kind == 0 && classes[i] == value.ClassNull {
			if c.Type, err = evidentType(query, i, len(shown)); err != nil {
				return nil, fmt.Errorf("the column %s %w", c.Name, err)
			}
		} else if c.Type.Kind == 0 {
			c.Type.Kind = [...]value.Kind{value.KindText, value.KindInteger, value.KindReal, value.KindText, value.KindBlob}[classes[i]]
		}
		name := c.Name
		for n := 1; slices.ContainsFunc(columns, func(other table.Column) bool { return table.Fold(other.Name) == table.Fold(name) }); n++ {
			name = fmt.Sprintf("%s:%d", c.Name, n)
		}
		columns = append(columns, table.Column{Name: name, Type: c.Type})
	}
	return columns, nil
}

// explained returns a query as it is, but for EXPLAIN of a statement that writes, EXPLAIN of the query behind that.
func explained(sql string) (string, error) {
	if !sqltext.First(sql).Is("EXPLAIN") {
		return sql, nil
	}
	r := sqltext.NewReader(sql, sqltext.Tokens(sql)[1:])
	r.Accept("QUERY", "PLAN")
	explain := sql[:r.Peek(0).Pos]
	inner := r.Until()
	if k := classify(inner); k == reads {
		return sql, nil
	} else if k != writes {
		return "", fmt.Errorf("EXPLAIN is for SELECT, INSERT, UPDATE and DELETE")
	}
	statement, err := dml.Parse(new(syntax.Room), inner, sqltext.Tokens(inner))
	if err != nil {
		return "", err
	}
	if statement.Verb == syntax.Insert {
		return explain + statement.SourceQuery(), nil
	}
	return explain + statement.TargetQuery(), nil
}
