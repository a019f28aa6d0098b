package counts

import (
	"slices"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// An omission says that a commit left others out, in one row, one table or all of them.
type omission struct {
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
	if reverted == nil {
		return err
	}
	o := omission{by: c, left: func() ([]*history.Commit, error) { return []*history.Commit{reverted}, nil }}
	only := c.RevertedTables()
	if only == nil {
		b.omit(nil, o)
		return nil
	}
	catalog, err := b.graph.Catalog(reverted)
	if err != nil {
		return err
	}
	for _, l := range catalog.Tables {
		if slices.Contains(only, l.ID) {
			b.omit(record.TablePlace(l.Name), o)
		}
	}
	return nil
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
	losers := map[contest]func() ([]*history.Commit, error){}
	for r, err := range record.Resolutions(b.graph, c) {
		if err != nil {
			return err
		}
		take := rowops.TextOf(r.Get("take"))
		won := contest{turn: slices.Index(c.Parents, r.TheirCommit), theirs: take == record.Theirs.String()}
		if !won.theirs && take != record.Ours.String() || r.Get("row_key").IsNull() {
			continue
		}
		if won.theirs && onlyAddsToOurs(r) || keepsDeletedRow(r, take) && !c.IsBefore6() {
			continue
		}
		if losers[won] == nil {
			losers[won] = sync.OnceValues(func() ([]*history.Commit, error) { return b.losersIn(c, won) })
		}
		column := rowops.TextOf(r.Get("column_name"))
		b.omit(r.RowPlace(), omission{by: c, column: column, decided: true, left: losers[won], turn: won.turn, final: won.theirs})
	}
	return nil
}

// onlyAddsToOurs reports whether their side of a settled conflict row began with our number, and so leaves nothing out.
// A review of several branches asks in that way about an addition to a count that an earlier answer has settled.
func onlyAddsToOurs(r record.Resolution) bool {
	return isNumber(r.Get("base")) && r.Get("base").Equal(r.Get("ours"))
}

// keepsDeletedRow reports whether an answer has overruled a deletion. The row comes back with the additions of both sides,
// and a count that can't be merged gets an answer of its own.
func keepsDeletedRow(r record.Resolution, take string) bool {
	isOneSided := r.Get("ours").IsNull() != r.Get("theirs").IsNull()
	return rowops.TextOf(r.Get("kind")) == record.Delete.String() && isOneSided && !r.Get(take).IsNull() && !r.Assumed
}

func (b *Book) omit(place []byte, o omission) {
	b.omissions[string(place)] = append(b.omissions[string(place)], o)
}

// isAbout reports whether an omission in a row covers a column with one of these names.
func (o omission) isAbout(names []string) bool {
	return o.column == "" || slices.Contains(names, table.Fold(o.column))
}

// A contest is the position of one source among a merge's parents, and whether some conflict with it went their way.
type contest struct {
	turn   int
	theirs bool
}

// losersIn returns the commits that only the losing side had. Ours is all that was merged before the source.
func (b *Book) losersIn(merge *history.Commit, won contest) ([]*history.Commit, error) {
	if won.turn < 1 {
		return nil, nil
	}
	merged, err := b.graph.LoadAll(merge.Parents[:won.turn+1])
	if err != nil {
		return nil, err
	}
	ours, theirs := merged[:won.turn], merged[won.turn]
	if won.theirs {
		return b.graph.Ancestry(theirs).Missing(ours...)
	}
	return b.graph.Ancestry(ours...).Missing(theirs)
}
