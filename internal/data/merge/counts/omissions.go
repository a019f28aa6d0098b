package counts

import (
	"slices"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// An omission says that a commit left others out, in one row, one table or all of them.
type omission struct {
	// by is that commit, or nil for a merge that is still open.
	by *history.Commit
	// column is the name of the one column that it is about, if there is one.
	column string
	// left returns the commits that were left out.
	left func() ([]*history.Commit, error)
	// decided says that a person took a side, and that it was no hold or revert.
	decided bool
	// turn orders the omissions of one commit. After one that is final, its earlier ones in that cell count for nothing.
	turn  int
	final bool
}

// A Choice is a side that was taken in a conflict over a row.
type Choice struct {
	// Row is the place of that row, and Column names the cell if the conflict was over just one.
	Row    []byte
	Column string
	// Source is the commit that was being merged in.
	Source chunk.Hash
	Took   record.Side
}

// AppendChoice appends the side that a resolution took, if it took one in a row.
func AppendChoice(choices []Choice, r record.Resolution) []Choice {
	for _, side := range [...]record.Side{record.Ours, record.Theirs} {
		if rowops.TextOf(r.Get("take")) == side.String() && !r.Get("row_key").IsNull() {
			return append(choices, Choice{r.RowPlace(), rowops.TextOf(r.Get("column_name")), r.TheirCommit, side})
		}
	}
	return choices
}

// decides reports whether a commit is a merge in which somebody settled a clash or turned work down.
func decides(c *history.Commit) bool {
	return len(c.Parents) > 1 && (!c.Resolutions.IsZero() || c.TurnsDown())
}

func mayOmit(c *history.Commit) bool {
	return decides(c) || !c.Reverted().IsZero() || slices.ContainsFunc(c.Fields, func(f history.Field) bool { return f.Tag == history.TagHolding })
}

// readOmissions enters those of every commit that has been read.
func (b *Book) readOmissions() error {
	for len(b.unread) > 0 {
		c := b.unread[0]
		read := b.readDecisions
		if c.Holding() != nil {
			read = b.readHolding
		} else if !c.Reverted().IsZero() {
			read = b.readRevert
		}
		if err := read(c); err != nil {
			return err
		}
		b.unread = b.unread[1:]
	}
	return nil
}

func (b *Book) readRevert(c *history.Commit) error {
	reverted, err := b.graph.Ancestry(c).Find(c.Reverted())
	if reverted != nil {
		b.omit(nil, omission{by: c, left: func() ([]*history.Commit, error) { return []*history.Commit{reverted}, nil }})
	}
	return err
}

func (b *Book) readHolding(c *history.Commit) error {
	h := c.Holding()
	o := omission{by: c, left: sync.OnceValues(func() ([]*history.Commit, error) { return b.graph.BacklogOf(h) })}
	if h.Waits { // it leaves out the hold
		hold, err := b.graph.Load(c.Parents[0])
		o.left = func() ([]*history.Commit, error) { return []*history.Commit{hold}, err }
		o.final = true // it may name both a row and its table
	}
	places := b.graph.Env.Trees.Open(h.Reasons).Cursor()
	for places.Next() {
		b.omit(places.Key(), o)
	}
	return places.Err()
}

func (b *Book) readDecisions(c *history.Commit) error {
	rejected, err := b.graph.Rejected(c)
	if err != nil {
		return err
	}
	if len(rejected) > 0 {
		b.omit(nil, omission{by: c, decided: true, left: func() ([]*history.Commit, error) { return rejected, nil }})
	}
	merge := newChooser(b.graph, c, c.Parents)
	for r, err := range record.Resolutions(b.graph, c) {
		if err != nil {
			return err
		}
		for _, choice := range AppendChoice(nil, r) {
			b.omit(choice.Row, merge.omissionOf(choice))
		}
	}
	return nil
}

func (b *Book) omit(place []byte, o omission) {
	b.omissions[string(place)] = append(b.omissions[string(place)], o)
}

// isAbout reports whether an omission in a row covers a column with one of these names.
func (o omission) isAbout(names []string) bool {
	return o.column == "" || slices.Contains(names, table.Fold(o.column))
}

// A chooser finds what the choices in one merge leave out.
type chooser struct {
	graph   *history.Graph
	commit  *history.Commit
	parents []chunk.Hash
	left    map[contest]func() ([]*history.Commit, error)
}

// A contest is one source of a merge, and the side that was taken in some conflict with it.
type contest struct {
	source chunk.Hash
	took   record.Side
}

func newChooser(g *history.Graph, c *history.Commit, parents []chunk.Hash) *chooser {
	return &chooser{g, c, parents, map[contest]func() ([]*history.Commit, error){}}
}

func (m *chooser) omissionOf(choice Choice) omission {
	won := contest{choice.Source, choice.Took}
	if m.left[won] == nil {
		m.left[won] = sync.OnceValues(func() ([]*history.Commit, error) { return m.losers(won) })
	}
	turn := slices.Index(m.parents, choice.Source)
	return omission{by: m.commit, column: choice.Column, decided: true, left: m.left[won], turn: turn, final: choice.Took == record.Theirs}
}

// losers returns the commits that only the losing side had. Ours is all that was merged before the source.
func (m *chooser) losers(won contest) ([]*history.Commit, error) {
	var merged []*history.Commit
	for _, h := range m.parents[:slices.Index(m.parents, won.source)+1] {
		c, err := m.graph.Load(h)
		if err != nil {
			return nil, err
		}
		merged = append(merged, c)
	}
	if len(merged) < 2 {
		return nil, nil
	}
	ours, theirs := merged[:len(merged)-1], merged[len(merged)-1]
	if won.took == record.Ours {
		return m.graph.Ancestry(ours...).Missing(theirs)
	}
	return m.graph.Ancestry(theirs).Missing(ours...)
}
