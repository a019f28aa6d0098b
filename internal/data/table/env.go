package table

import (
	"errors"
	"fmt"
	"sync"

	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A CheckCompiler prepares a table's CHECK constraints. SQL is a higher layer, so it is passed in.
// It and the function that it returns are safe for concurrent use.
type CheckCompiler func(*Layout) (CheckFunc, error)

// A CheckFunc returns the positions in Schema.Checks of the constraints that a row breaks.
type CheckFunc func(row []value.Value) (broken []int, err error)

// A ViewChecker names the views of a catalog that can't be read. It is passed in too, and is safe for concurrent use.
type ViewChecker func(*Catalog) (broken []string, err error)

// A DefaultDrawer works out a column's default from a row's seed, the same on every machine at any time. It fails
// if that can't be done, as when the default reads the clock. It is passed in too, and is safe for concurrent use.
type DefaultDrawer func(c *Column, seed []byte) (value.Value, error)

// A ViewRenamer returns the SQL of a view over a catalog's tables, once those and their columns have other names. to has
// an entry for each table. A view that can't be read stays as it is.
type ViewRenamer func(c *Catalog, v View, to []Names) (string, error)

// ErrViewLeftBehind is a ViewRenamer's error for a view that it can't make read the same columns under their new names.
var ErrViewLeftBehind = errors.New("the view can't follow a renamed column")

// Names are those of a table and of its columns.
type Names struct {
	Table   string
	Columns []string
}

// An Env is what the tables of one open database share. It is safe for concurrent use.
type Env struct {
	Trees   *tree.Store
	Indexes *Indexes
	// TempDir returns the folder where sorts spill.
	TempDir func() string
	// CheckViews must be set before first use, or else every view counts as sound.
	CheckViews ViewChecker
	// RenameInView must be set before first use, or else no view follows a rename in a merge.
	RenameInView ViewRenamer
	// VetCondition, if it is set, refuses a new Condition that would not mean what it says, as a query would.
	VetCondition func(*Layout, string) error
	// DrawDefault must be set before first use, or else no default can be drawn.
	DrawDefault DefaultDrawer

	// KeepBlob must be set before first use, or else no blob fits a FILE column.
	KeepBlob BlobKeeper
	// NeedsCell, unless it is nil, reports whether only a FILE cell would keep a file from being lost.
	NeedsCell func(value.File) (bool, error)
	// Keys must be set before first use, or else no value fits a PRIVATE column.
	Keys Keyring
	// KeyMaker may be replaced before first use, by that of an earlier Env of the same database.
	*KeyMaker

	compileChecks CheckCompiler
	catalogs      sync.Map // chunk.Hash to *Catalog
	checks        sync.Map // what Once has made
	brokenViews   sync.Map // a catalog's chunk.Hash to []string
	carried       sync.Map // what Carry has made
}

// NewEnv returns an Env with no indexes built yet. Without checks, a table that has a CHECK can't be written to.
func NewEnv(chunks chunk.Store, tempDir func() string, checks CheckCompiler) *Env {
	env := &Env{Trees: tree.NewStore(chunks), TempDir: tempDir, Keys: noKeys{}, compileChecks: checks, KeyMaker: &KeyMaker{series: sync.OnceValue(NewSeries)}}
	env.Indexes = &Indexes{env: env, built: map[string]*builtIndex{}}
	return env
}

// LoadCatalog reads a catalog. Loading one again returns the same pointer.
func (env *Env) LoadCatalog(h chunk.Hash) (*Catalog, error) {
	if c, ok := env.catalogs.Load(h); ok {
		return c.(*Catalog), nil
	}
	_, payload, err := chunk.Load(env.Trees.Chunks(), h, chunk.KindCatalog)
	if err != nil {
		return nil, err
	}
	c, err := decodeCatalog(payload)
	if err != nil {
		return nil, fmt.Errorf("%w: catalog %s: %w", chunk.ErrCorrupt, h, err)
	}
	first, _ := env.catalogs.LoadOrStore(h, c)
	return first.(*Catalog), nil
}

// CompileChecks prepares a layout's CHECK constraints.
func (env *Env) CompileChecks(l *Layout) (CheckFunc, error) {
	if env.compileChecks == nil {
		return nil, fmt.Errorf("table %s has CHECK constraints, and nothing here can evaluate them", l.Name)
	}
	return env.compileChecks(l)
}

func (env *Env) checksOf(l *Layout) (CheckFunc, error) {
	return Once(env, l, func() (CheckFunc, error) { return env.CompileChecks(l) })
}

// BrokenViews names the views of a catalog that can't be read.
func (env *Env) BrokenViews(c *Catalog) ([]string, error) {
	if len(c.Views) == 0 || env.CheckViews == nil {
		return nil, nil
	}
	if broken, ok := env.brokenViews.Load(c.Hash()); ok {
		return broken.([]string), nil
	}
	broken, err := env.CheckViews(c)
	if err == nil {
		env.brokenViews.Store(c.Hash(), broken)
	}
	return broken, err
}
