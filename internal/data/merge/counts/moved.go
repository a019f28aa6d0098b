package counts

import (
	"context"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A trail has both ends of each move that one side made in a table. An end is nil where a row took another's place.
type trail struct{ went, came map[string][]byte }

func trailOf(changes []table.KeyChange) trail {
	t := trail{went: map[string][]byte{}, came: map[string][]byte{}}
	for _, c := range changes {
		t.went[string(c.To)] = nil
		t.came[string(c.From)] = nil
	}
	for _, c := range changes {
		if !c.Replaced {
			t.went[string(c.From)] = c.To
			t.came[string(c.To)] = c.From
		}
	}
	return t
}

// follow returns where one of a trail's maps leads from a key, and whether a row has left that key or come to it.
func follow(ends map[string][]byte, key []byte) (_ []byte, moved bool) {
	if end, moved := ends[string(key)]; moved {
		return end, true
	}
	return key, false
}

// A changedRow is one whose count theirs has changed, by its key and the mark of its ID.
type changedRow struct{ key, mark string }

// changedRows are in order of key.
type changedRows []changedRow

func (rows changedRows) at(key string) (changedRow, bool) {
	i, found := slices.BinarySearchFunc(rows, key, func(row changedRow, key string) int { return strings.Compare(row.key, key) })
	if !found {
		return changedRow{}, false
	}
	return rows[i], true
}

// baseTies are the moves that the base has, and that some of a side's work had not heard of.
type baseTies struct {
	*Comparison
	ties [3]*moves.Ties
	// named has the places that keysTiedTo has dealt with.
	named [3]map[place]bool
}

// keysTiedTo returns the keys that those moves connect with a place. It names each only once.
func (b *baseTies) keysTiedTo(ctx context.Context, side record.Side, at place) (keys []string, err error) {
	if b.ties[side] == nil {
		movers, err := b.sides[side].unheardMovers(b.book.graph)
		if err != nil {
			return nil, err
		}
		b.ties[side] = moves.TiesOf(b.book.graph, movers)
		b.named[side] = map[place]bool{}
	}
	if b.named[side][at] {
		return nil, nil
	}
	chain, err := b.ties[side].Chain(ctx, at.table, []byte(at.key))
	if len(chain) < 2 {
		return nil, err
	}
	for _, key := range chain {
		b.named[side][place{at.countColumn, string(key)}] = true
		keys = append(keys, string(key))
	}
	return keys, nil
}

// unheardMovers returns the commits of the base that may have moves, and that are not behind all of the work.
func (w Work) unheardMovers(g *history.Graph) ([]*history.Commit, error) {
	own := map[chunk.Hash]bool{}
	for _, c := range w.Commits {
		own[c.Hash] = true
	}
	var earliest [][]*history.Commit
	for _, c := range w.Commits {
		if !slices.ContainsFunc(c.Parents, func(parent chunk.Hash) bool { return own[parent] }) {
			earliest = append(earliest, []*history.Commit{c})
		}
	}
	if len(earliest) == 0 {
		return nil, nil
	}
	heard, err := g.Common(earliest...)
	if err != nil {
		return nil, err
	}
	return heard.MissingOf(history.Moving(), w.Bases...)
}
