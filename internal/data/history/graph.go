package history

import (
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"tabletrail/internal/data/table"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/graphindex"
	"tabletrail/internal/storage/tree"
)

// A Graph reads and writes the commits in a store. It is safe for concurrent use.
type Graph struct {
	Env *table.Env
	// Random gives commits their nonces. A simulation may replace it before first use.
	Random io.Reader
	// Signatures are those that have been made here or received. Sign, if it is set before first use, is given each
	// commit that is written and is not derived, with its tables.
	Signatures *signature.Book
	Sign       func(*Graph, *Commit, table.Snapshot) error
	// SharedHeads, if it is set before first use, returns those of the branches on the survey's home, as last fetched.
	SharedHeads func() (main *Commit, others []*Commit, err error)
	// SharedDigests has each commit pass any filter that names a digest, as one may by chance. It is for tests of callers.
	SharedDigests bool

	// index may be nil. indexing is held while it is extended.
	index      atomic.Pointer[graphindex.Index]
	indexTrees *tree.Store
	indexing   sync.Mutex
	// rekeyings has what keysDiffer has found.
	rekeyings sync.Map
	// unnamed has the hash of the tables that were built for each commit which names none.
	unnamed sync.Map
	// catalog and version are those that were asked for last.
	version  atomic.Pointer[Version]
	catalog  atomic.Pointer[table.Catalog]
	scanners sync.Pool

	cache commitCache

	mu      sync.Mutex
	anchors []chunk.Hash
	// storedIndex is the root that AdoptIndex was given last.
	storedIndex chunk.Hash
}

// New returns the graph in env's store.
func New(env *table.Env) *Graph {
	g := &Graph{Env: env, Random: rand.Reader, Signatures: signature.NewBook(env.Trees), indexTrees: env.Trees}
	g.scanners.New = func() any { return env.Trees.Scanner() }
	return g
}

// Load reads a commit.
func (g *Graph) Load(h chunk.Hash) (c *Commit, err error) {
	if c = g.cache.find(h); c != nil {
		return c, nil
	}
	if c, err = g.LoadUncached(h); err != nil {
		return nil, err
	}
	return g.cache.add(c), nil
}

// loadOnce is Load for a commit that won't be wanted again, and so is not put in the cache.
func (g *Graph) loadOnce(h chunk.Hash) (*Commit, error) {
	if c := g.cache.find(h); c != nil {
		return c, nil
	}
	return g.LoadUncached(h)
}

// LoadUncached is Load without the cache.
func (g *Graph) LoadUncached(h chunk.Hash) (*Commit, error) {
	data, err := g.Env.Trees.Chunks().Get(h)
	if err != nil {
		return nil, err
	}
	return decodeCommit(h, data)
}

// Catalog returns a commit's schemas, without building any table.
func (g *Graph) Catalog(c *Commit) (*table.Catalog, error) {
	if last := g.catalog.Load(); last != nil && last.Hash() == c.Catalog {
		return last, nil
	}
	catalog, err := g.Env.LoadCatalog(c.Catalog)
	g.catalog.Store(catalog)
	return catalog, err
}

// Expect gives the graph a commit's chunk that has just been stored, and that will soon be read.
func (g *Graph) Expect(h chunk.Hash, data []byte) {
	if c, err := decodeCommit(h, data); err == nil && g.cache.find(h) == nil {
		g.cache.add(c)
	}
}

// LoadAll returns the commits with some hashes.
func (g *Graph) LoadAll(hashes []chunk.Hash) (commits []*Commit, err error) {
	commits = make([]*Commit, len(hashes))
	for i := 0; i < len(hashes) && err == nil; i++ {
		commits[i], err = g.Load(hashes[i])
	}
	return commits, err
}

// Built reports whether the commit's snapshot is in the store, so that Snapshot costs nothing.
func (g *Graph) Built(c *Commit) bool {
	return !c.Snapshot.IsZero() && g.Env.Trees.Chunks().Has(c.Snapshot)
}

// Anchor names a commit whose snapshot is probably built, from which those of its ancestors and cousins can be
// reached backwards. The last few are remembered.
func (g *Graph) Anchor(h chunk.Hash) {
	const most = 4
	g.mu.Lock()
	defer g.mu.Unlock()
	g.anchors = append([]chunk.Hash{h}, slices.DeleteFunc(g.anchors, func(a chunk.Hash) bool { return a == h })...)
	g.anchors = g.anchors[:min(most, len(g.anchors))]
}

// Check returns an error unless a commit from elsewhere fits into the graph: walks rely on its height, and on the
// commits that it borrows from being below it.
func (g *Graph) Check(c *Commit) error {
	var highest uint64
	for _, h := range c.Parents {
		parent, err := g.Load(h)
		if err != nil {
			return err
		}
		highest = max(highest, parent.Height)
	}
	sound := c.Height == highest+1
	for _, r := range c.Borrowed {
		lender, err := g.Load(r.Tip)
		if err != nil {
			return err
		}
		sound = sound && lender.Height < c.Height && uint64(r.Count) < lender.Height
	}
	if !sound {
		return fmt.Errorf("%w: commit %s is out of place among its ancestors", chunk.ErrCorrupt, c.Hash.Short())
	}
	return nil
}
