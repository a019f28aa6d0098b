package query

import (
	"context"
	"errors"
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
)

// Files carries out the two functions that reach the machine's files.
type Files interface {
	// Attach copies a file into the database, and returns its cell.
	Attach(ctx context.Context, path string) (value.Value, error)
	// Write writes out a FILE cell or a blob, and returns its size.
	Write(ctx context.Context, path string, cell value.Value) (int64, error)
}

// addFileFunctions adds attach and writefile. SQLite refuses them in a view, since they are DIRECTONLY. Defaults and
// constraints are worked out on connections that don't have them.
func (e *engine) addFileFunctions() error {
	files := e.session.options.Files
	add := func(name string, arity int, f func(path string, args []sqlite3.Value) (value.Value, error)) error {
		return e.conn.CreateFunction(name, arity, sqlite3.DIRECTONLY, func(ctx sqlite3.Context, args ...sqlite3.Value) {
			var v value.Value
			var err error
			switch {
			case files == nil:
				err = errors.New("it reaches this machine's files, so only 'tabletrail sql' has it")
			case args[0].Type() == sqlite3.TEXT:
				v, err = f(args[0].Text(), args)
			case args[0].Type() != sqlite3.NULL:
				err = errors.New("its path must be text")
			}
			if err != nil {
				e.fileError = fmt.Errorf("%s: %w", name, err)
				ctx.ResultError(e.fileError)
				return
			}
			lite.Return(ctx, v)
		})
	}
	return errors.Join(
		add("attach", 1, func(path string, _ []sqlite3.Value) (value.Value, error) { return files.Attach(e.ctx, path) }),
		add("writefile", 2, func(path string, args []sqlite3.Value) (value.Value, error) {
			if args[1].Type() == sqlite3.NULL {
				return value.Value{}, nil
			}
			size, err := files.Write(e.ctx, path, lite.Read(args[1]))
			return value.Int(size), err
		}),
	)
}
