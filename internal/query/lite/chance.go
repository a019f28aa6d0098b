package lite

import (
	"errors"
	"math/rand/v2"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// A Chance gives the results of random, randomblob and uuid from a seed, so that a script can be run again with the
// same ones. It is not safe for concurrent use. A nil one leaves them to SQLite and the system.
type Chance struct {
	source *rand.ChaCha8
	// defaults is nil until one is asked for.
	defaults *Evaluator
}

// NewChance returns the chance that follows from a seed. Close it afterwards.
func NewChance(seed string) *Chance { return &Chance{source: rand.NewChaCha8(chunk.Sum([]byte(seed)))} }

// Open is [Open] for a connection that draws from c.
func (c *Chance) Open() (*sqlite3.Conn, error) {
	conn, err := Open()
	if c == nil || err != nil {
		return conn, err
	}
	err = errors.Join(
		conn.CreateFunction("random", 0, sqlite3.INNOCUOUS, c.random),
		conn.CreateFunction("randomblob", 1, sqlite3.INNOCUOUS, c.randomBlob),
		conn.CreateFunction("uuid", 0, sqlite3.INNOCUOUS, uuidsFrom(c.source)),
	)
	if err != nil {
		Close(conn)
		return nil, err
	}
	return conn, nil
}

// random never gives the least integer, on which abs would fail.
func (c *Chance) random(ctx sqlite3.Context, _ ...sqlite3.Value) {
	ctx.ResultInt64(max(int64(c.source.Uint64()), -1<<63+1))
}

func (c *Chance) randomBlob(ctx sqlite3.Context, args ...sqlite3.Value) {
	size := max(args[0].Int64(), 1)
	if size > int64(ctx.Conn().Limit(sqlite3.LIMIT_LENGTH, -1)) {
		ctx.ResultError(sqlite3.TOOBIG)
		return
	}
	blob := make([]byte, size)
	_, _ = c.source.Read(blob) // it never fails
	ctx.ResultBlob(blob)
}

// Default is [Default] for one that draws from c.
func (c *Chance) Default(column table.Column) (func() (value.Value, error), error) {
	if c == nil {
		return Default(column)
	}
	return defaultBy(column, c.evaluate)
}

func (c *Chance) evaluate(query string, parameters ...value.Value) (value.Value, error) {
	if c.defaults == nil {
		conn, err := c.Open()
		if err != nil {
			return value.Value{}, err
		}
		c.defaults = &Evaluator{conn, map[string]*sqlite3.Stmt{}}
	}
	return c.defaults.evaluate(query, parameters...)
}

// Close frees what c holds.
func (c *Chance) Close() {
	if c != nil && c.defaults != nil {
		Close(c.defaults.Conn)
		c.defaults = nil
	}
}
