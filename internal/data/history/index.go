package history

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/graphindex"
	"tabletrail/internal/storage/tree"
)

// The graph may have an index of one head's ancestors (see package graphindex). It holds facts about commits, which never
// change, so an index that is behind, or of another head, is still true. No answer depends on it: whoever finds it
// damaged drops it and walks instead, and the next call of Index builds it again.

const (
	// An index is left behind by up to one part in lagShare, and up to mostLag commits, so that few saves write to it.
	lagShare = 64
	mostLag  = 64
	// indexBatch is how many commits are entered at a time. They are still in the cache when their marks are made.
	indexBatch = cachedCommits / 4
)

// KeepIndexIn has the graph keep its index in a store, which must be a view of its own. Call it before first use.
func (g *Graph) KeepIndexIn(store chunk.Store) {
	g.indexTrees = tree.NewStore(store)
	g.indexTrees.LimitCache(12 << 20)
}

// IndexRoot returns what AdoptIndex takes, or zero.
func (g *Graph) IndexRoot() chunk.Hash {
	if x := g.index.Load(); x != nil {
		return x.Root()
	}
	return chunk.Hash{}
}

// AdoptIndex takes an index that was stored, unless the graph has a longer one or has given this one up. It returns the
// root of the one to keep.
func (g *Graph) AdoptIndex(root chunk.Hash) chunk.Hash {
	g.mu.Lock()
	defer g.mu.Unlock()
	own := g.index.Load()
	isNew := root != g.storedIndex && root != g.IndexRoot()
	g.storedIndex = root
	if !isNew {
		return g.IndexRoot()
	}
	if x, err := graphindex.Open(g.indexTrees, marksVersion, root); err == nil && x.Len > 0 && (own == nil || x.Len > own.Len) {
		g.index.Store(x)
	}
	return g.IndexRoot()
}

// ForgetIndex gives up the graph's index, and one that was stored.
func (g *Graph) ForgetIndex(stored chunk.Hash) {
	g.AdoptIndex(stored)
	g.dropIndex()
}

func (g *Graph) dropIndex() { g.index.Store(nil) }

func (c *Commit) placeIn(x *graphindex.Index) (_ graphindex.Place, found bool, err error) {
	return x.Place(c.Height, c.Hash, &c.memos().place)
}

func (g *Graph) commitAt(x *graphindex.Index, position int) (*Commit, error) {
	node, err := x.At(position)
	if err != nil {
		return nil, err
	}
	return g.Load(node.Hash)
}

// Index brings the index up to a head, or nearly. If it fails, the index has got some of the way.
func (g *Graph) Index(ctx context.Context, head *Commit) error {
	g.indexing.Lock()
	defer g.indexing.Unlock()
	had := g.index.Load()
	err := g.extendIndex(ctx, had, head)
	if had != nil && (errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, chunk.ErrMissing)) {
		g.dropIndex()
		err = g.extendIndex(ctx, nil, head)
	}
	return err
}

func (g *Graph) extendIndex(ctx context.Context, x *graphindex.Index, head *Commit) error {
	if x == nil {
		x = graphindex.Empty(g.indexTrees, marksVersion)
	}
	if _, found, err := head.placeIn(x); found || err != nil {
		return err
	}
	e := &indexer{graph: g, index: x, entered: map[chunk.Hash]bool{}, closed: x.Last.Hash}
	line, err := e.lineTo(head)
	if err == nil && !e.reached && x.Len > 0 {
		if err = e.cutBackTo(ctx, head); err == nil {
			line, err = e.lineTo(head)
		}
	}
	e.reached = false
	for i := len(line) - 1; i >= 0 && err == nil; i-- {
		err = e.enterLine(line[i])
		if err == nil && e.isClosed() && (len(e.nodes) >= indexBatch || i == 0 && !e.mayLag(x)) {
			err = e.flush(ctx)
		}
	}
	return err
}

// An indexer adds commits to an index, which always ends in a closed one.
type indexer struct {
	graph *Graph
	index *graphindex.Index
	// nodes wait to be appended, and entered has their hashes.
	nodes   []graphindex.Node
	entered map[chunk.Hash]bool
	// closed is the last closed commit. reached says that the commits being entered have it for an ancestor.
	closed  chunk.Hash
	reached bool
	stack   []visit
}

// A visit is a commit that is entered once its parents have been.
type visit struct {
	*Commit
	unread []chunk.Hash
}

func (e *indexer) isClosed() bool { return e.nodes[len(e.nodes)-1].Closed }

// mayLag reports whether the nodes are too few to be worth changing an index for.
func (e *indexer) mayLag(x *graphindex.Index) bool {
	return e.index == x && len(e.nodes) < min(mostLag, x.Len/lagShare)
}

// cutBackTo shortens the index until it ends in an ancestor of head. That is needed only after a branch has gone back.
func (e *indexer) cutBackTo(ctx context.Context, head *Commit) (err error) {
	known := &Ancestry{walk: e.graph.frontier(), index: e.index}
	known.Add(head)
	for more := true; more && known.floor < e.index.Len; {
		if more, err = known.readOneAbove(0); err != nil {
			return err
		}
	}
	if known.floor < e.index.Len {
		if e.index, err = e.index.Cut(ctx, known.floor); err != nil {
			return err
		}
		e.closed = e.index.Last.Hash
	}
	return nil
}

func (e *indexer) has(c *Commit) (bool, error) {
	if e.entered[c.Hash] {
		return true, nil
	}
	_, found, err := c.placeIn(e.index)
	return found, err
}

// lineTo returns, newest first, the commits that are to be closed. Any line from the head will do. The best has the
// commits on which most others were built, as the shared branch's heads are.
func (e *indexer) lineTo(head *Commit) (line []chunk.Hash, err error) {
	for c := head; c != nil; {
		if has, err := e.has(c); has || err != nil {
			e.reached = c.Hash == e.closed
			return line, err
		}
		line = append(line, c.Hash)
		parents := c.Parents
		if c.IsLanders() {
			parents = parents[:min(1, len(parents))]
		}
		c = nil
		for _, h := range parents {
			parent, err := e.graph.Load(h)
			if err != nil {
				return nil, err
			}
			if c == nil || parent.Height > c.Height {
				c = parent
			}
		}
	}
	return line, nil
}

// enterLine enters the next commit of the line, after those of its ancestors that are new.
func (e *indexer) enterLine(h chunk.Hash) error {
	top, err := e.graph.Load(h)
	if err != nil {
		return err
	}
	stack := append(e.stack[:0], visit{top, top.Parents})
	defer func() { e.stack = stack }()
	for len(stack) > 0 {
		v := &stack[len(stack)-1]
		if len(v.unread) == 0 {
			e.nodes = append(e.nodes, graphindex.Node{Hash: v.Hash, Height: v.Height, Total: v.Rows().Total()})
			e.entered[v.Hash] = true
			stack = stack[:len(stack)-1]
			continue
		}
		parent, err := e.newParent(v.unread[0])
		if err != nil {
			return err
		}
		v.unread = v.unread[1:]
		if parent != nil {
			stack = append(stack, visit{parent, parent.Parents})
		}
	}
	if e.reached || e.closed.IsZero() {
		node := &e.nodes[len(e.nodes)-1]
		node.Closed = true
		node.Straight = top.against == 0 && top.Against() == e.closed
		e.closed = top.Hash
		e.reached = false
	}
	return nil
}

// newParent returns a commit unless it has been entered.
func (e *indexer) newParent(h chunk.Hash) (*Commit, error) {
	e.reached = e.reached || h == e.closed
	if h == e.closed || e.entered[h] {
		return nil, nil
	}
	parent, err := e.graph.Load(h)
	if err != nil {
		return nil, err
	}
	if has, err := e.has(parent); has || err != nil {
		return nil, err
	}
	return parent, nil
}

// flush appends the nodes, marks the stretches that they fill, and gives the graph the outcome.
func (e *indexer) flush(ctx context.Context) error {
	x, err := e.index.Append(ctx, e.nodes)
	if err != nil {
		return err
	}
	e.graph.index.Store(x) // making marks takes a few walks
	for stretches := range slices.Chunk(x.Unmarked(), markedAtOnce) {
		postings := make([]graphindex.Postings, len(stretches))
		err = table.Each(ctx, len(stretches), func(_ context.Context, i int) (err error) {
			postings[i], err = e.graph.postingsOf(x, stretches[i])
			return err
		})
		if err == nil {
			x, err = x.WithMarks(ctx, postings)
		}
		if err != nil {
			return err
		}
	}
	e.index = x
	e.nodes = e.nodes[:0]
	clear(e.entered)
	e.graph.index.Store(x)
	return nil
}

// markedAtOnce bounds the memory that marks take while they are sorted.
const markedAtOnce = 8

func (g *Graph) postingsOf(x *graphindex.Index, s graphindex.Stretch) (graphindex.Postings, error) {
	p := graphindex.NewPostings(s)
	nodes, err := x.Nodes(s.From, s.To)
	for i := 0; i < len(nodes) && err == nil; i++ {
		var c *Commit
		if c, err = g.Load(nodes[i].Hash); err == nil {
			err = g.mark(c, allKinds, func(m graphindex.Mark) { p.Add(s.From+i, m) })
			addAuthor(&p, s.From+i, c.Author)
		}
		if nodes[i].Closed && !nodes[i].Straight {
			p.Add(s.From+i, markTrait.of(traitCrooked))
		}
	}
	return p, err
}
