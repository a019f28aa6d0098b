package inspect

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/table"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A Sighting says which row of the working set somebody saw. It names nothing uncommitted, so it stays good for ever.
type Sighting struct {
	// Keys changes when the table's moves stop telling which row is which.
	Keys chunk.Hash
	// Key is the row's, and Content the hash of that and its cells.
	Key     []byte
	Content chunk.Hash
	// Origin is the key that the row had in Commit, or was added under since. It is nil if the row took another's place.
	Commit chunk.Hash
	Origin []byte
	// Departures counts the working set's. Until there is one from Key or Origin, no other row can have been added there.
	Departures int64
}

// A Witness makes and checks the sightings of one table of a working set.
type Witness struct {
	graph      *history.Graph
	now        table.Table
	at         moves.Position
	keys       chunk.Hash
	departures repo.Departures
	// retyped says that an uncommitted script has deleted a row, and typed one in under its key.
	retyped bool
	// uncommitted are the moves since at.Commit.
	uncommitted *table.Moves
	pasts       map[chunk.Hash]*past
}

// A past is what is known of the way from one commit to the working set. All but the first two are read when needed.
type past struct {
	commit  *history.Commit
	trail   *moves.Trail
	data    *table.Snapshot
	reuses  *moves.Reuses
	next    []*history.Commit
	sides   []sideline
	retyped *bool
}

// A sideline is work that was done without a past commit, and that the working set has. It parted from that commit's at base.
type sideline struct{ base, tip *history.Commit }

// WitnessOf returns the witness of a table.
func WitnessOf(w *repo.Work, name string) (*Witness, error) {
	g := w.Repo.Graph
	t, err := w.Data.Table(name)
	if err != nil {
		return nil, err
	}
	at, err := moves.At(g, w.Head, w.Data.Moves)
	space := t.KeySpace()
	return &Witness{
		graph: g, now: t, at: at, keys: chunk.Sum(append(space[:], t.Rekeyed...)),
		departures: w.Departures, retyped: w.Facts.Marks(history.TagRetyped, t.ID),
		uncommitted: g.Env.OpenMoves(w.Data.Moves, space), pasts: map[chunk.Hash]*past{},
	}, err
}

// See returns the sighting of the row that has a key.
func (w *Witness) See(key []byte) (Sighting, error) {
	content, errContent := contentOf(w.now, key)
	move, _, err := w.uncommitted.Get(key)
	return Sighting{
		Keys: w.keys, Key: key, Content: content, Commit: w.at.Commit.Hash, Origin: bytes.Clone(move.Came), Departures: w.departures.Count,
	}, errors.Join(errContent, err)
}

// contentOf returns the hash of a row, or zero if there is none.
func contentOf(t table.Table, key []byte) (chunk.Hash, error) {
	if key == nil {
		return chunk.Hash{}, nil
	}
	cells, found, err := t.Rows.Get(key)
	if !found {
		return chunk.Hash{}, err
	}
	return chunk.Sum(slices.Concat(key, cells)), err
}

// Knows reports whether the row that has a key is surely the one that was seen. Where no record tells, that takes a row
// which is just as it was.
func (w *Witness) Knows(ctx context.Context, seen Sighting, key []byte) (bool, error) {
	now, err := w.See(key)
	if err != nil {
		return false, err
	}
	unchanged := now.Content == seen.Content
	if seen.Keys != now.Keys {
		return unchanged, nil
	}
	if w.shareOrigins(seen, now) {
		return bytes.Equal(seen.Origin, now.Origin), nil
	}
	p, err := w.since(seen.Commit)
	if errors.Is(err, chunk.ErrMissing) { // it was undone, and cleaned away
		return unchanged, nil
	}
	if err != nil {
		return false, err
	}
	went, err := p.trail.Went(seen.Origin)
	if unchanged && bytes.Equal(went, key) || err != nil {
		return err == nil, err
	}
	then, err := w.contentIn(ctx, p, seen.Origin)
	switch {
	case err != nil:
		return false, err
	case then.IsZero():
		return w.knowsAdded(ctx, p, seen, now)
	case went == nil:
		return unchanged, nil
	case !bytes.Equal(went, key):
		return false, nil
	}
	return w.outlasted(ctx, p, seen.Origin, now)
}

// shareOrigins reports whether two sightings are of one row just if they have the same Origin.
func (w *Witness) shareOrigins(seen, now Sighting) bool {
	if seen.Commit != now.Commit || seen.Origin == nil || now.Origin == nil {
		return false
	}
	return !w.departures.Since(seen.Departures, w.now.KeySpace(), seen.Key, seen.Origin, now.Key)
}

// retypedSince reports whether a script may have deleted a row and typed another in under its key, since a past commit.
// A merge takes the two for one row, but that is also how a script renumbers rows without a record.
func (w *Witness) retypedSince(p *past) (bool, error) {
	if p.retyped == nil {
		later, err := w.graph.Ancestry(p.commit).MissingOf(history.Tagged(history.TagRetyped), w.at.Commit)
		if err != nil {
			return false, err
		}
		p.retyped = new(slices.ContainsFunc(later, func(c *history.Commit) bool { return c.Fields.Marks(history.TagRetyped, w.now.ID) }))
	}
	return w.retyped || *p.retyped, nil
}

// addedApart reports whether work that was done without a past commit added a row that leads to a key. No move tells
// that row from the one that the commit had there.
func (w *Witness) addedApart(ctx context.Context, p *past, key []byte) (_ bool, err error) {
	if p.sides == nil {
		if p.sides, err = w.sidesOf(p.commit); err != nil {
			return false, err
		}
	}
	for _, s := range p.sides {
		atTip, errTip := w.hadRow(ctx, s.tip, key)
		atBase, errBase := w.hadRow(ctx, s.base, key)
		if err := errors.Join(errTip, errBase); atTip && !atBase || err != nil {
			return true, err
		}
	}
	return false, nil
}

// sidesOf returns the work that was merged into a commit's descendants, or that has taken their place.
func (w *Witness) sidesOf(commit *history.Commit) ([]sideline, error) {
	known := w.graph.Ancestry(commit)
	later, err := known.Missing(w.at.Commit)
	if err != nil {
		return nil, err
	}
	descends := map[chunk.Hash]bool{commit.Hash: true}
	joined := map[chunk.Hash]bool{w.at.Commit.Hash: true}
	for _, c := range later {
		descends[c.Hash] = slices.ContainsFunc(c.Parents, func(parent chunk.Hash) bool { return descends[parent] })
		for _, parent := range c.Parents {
			joined[parent] = joined[parent] || descends[c.Hash]
		}
	}
	sides := []sideline{}
	for _, c := range later {
		if descends[c.Hash] || !joined[c.Hash] {
			continue
		}
		base, err := known.FirstBase(c)
		if err != nil {
			return nil, err
		}
		sides = append(sides, sideline{base, c})
	}
	return sides, nil
}

// hadRow reports whether a commit, which may be nil, has a row that leads to a key of the working set.
func (w *Witness) hadRow(ctx context.Context, c *history.Commit, key []byte) (bool, error) {
	if c == nil {
		return false, nil
	}
	p, err := w.since(c.Hash)
	if err != nil {
		return false, err
	}
	came, err := p.trail.Came(key)
	if err != nil {
		return false, err
	}
	content, err := w.contentIn(ctx, p, came)
	return !content.IsZero(), err
}

// knowsAdded is Knows for a row that was not committed. A commit drops the moves of such rows, so it is followed from
// a next commit that has it just as it was seen.
func (w *Witness) knowsAdded(ctx context.Context, p *past, seen, now Sighting) (bool, error) {
	if p.next == nil {
		later, err := w.graph.Ancestry(p.commit).Missing(w.at.Commit)
		if err != nil {
			return false, err
		}
		p.next = slices.DeleteFunc(later, func(c *history.Commit) bool { return !slices.Contains(c.Parents, p.commit.Hash) })
	}
	for _, c := range p.next {
		next, err := w.since(c.Hash)
		if err != nil {
			return false, err
		}
		content, err := w.contentIn(ctx, next, seen.Key)
		if err != nil {
			return false, err
		}
		if content == seen.Content {
			seen.Commit = c.Hash
			seen.Origin = seen.Key
			return w.Knows(ctx, seen, now.Key)
		}
	}
	return now.Content == seen.Content, nil
}

// outlasted reports whether the row that had one key in a past commit is the one that is seen now. The moves lead
// from the one to the other, but say nothing of a key that was deleted and used again, or added twice.
func (w *Witness) outlasted(ctx context.Context, p *past, from []byte, now Sighting) (bool, error) {
	if retyped, err := w.retypedSince(p); retyped || err != nil {
		return false, err
	}
	if apart, err := w.addedApart(ctx, p, now.Key); apart || err != nil {
		return false, err
	}
	if p.reuses == nil {
		reuses, err := moves.ReusesSince(ctx, w.graph, p.commit, []*history.Commit{w.at.Commit}, w.now.Layout)
		if err != nil {
			return false, err
		}
		p.reuses = &reuses
	}
	last, err := w.since(w.at.Commit.Hash)
	if err != nil {
		return false, err
	}
	content, err := w.contentIn(ctx, last, now.Origin)
	return !content.IsZero() && !p.reuses.Cuts(from, now.Origin), err
}

func (w *Witness) since(commit chunk.Hash) (*past, error) {
	if p := w.pasts[commit]; p != nil {
		return p, nil
	}
	c, err := w.graph.Load(commit)
	if err != nil {
		return nil, err
	}
	route, err := moves.Between(w.graph, moves.Position{Commit: c}, w.at)
	if err != nil {
		return nil, err
	}
	trail, err := route.Trail(w.now.Layout)
	if err != nil {
		return nil, err
	}
	w.pasts[commit] = &past{commit: c, trail: trail}
	return w.pasts[commit], nil
}

// contentIn is contentOf for the table as a past commit has it.
func (w *Witness) contentIn(ctx context.Context, p *past, key []byte) (chunk.Hash, error) {
	if p.data == nil {
		data, err := w.graph.Snapshot(ctx, p.commit)
		if err != nil {
			return chunk.Hash{}, err
		}
		p.data = &data
	}
	l := history.RefTo(w.now.Layout).In(p.data.Catalog)
	if l == nil {
		return chunk.Hash{}, nil
	}
	t, err := p.data.Table(l.Name)
	if err != nil {
		return chunk.Hash{}, err
	}
	return contentOf(t, key)
}
