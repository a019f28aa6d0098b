package history

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/graphindex"
)

// A Filter names the commits that matter to a question, so that a walk can pass over the rest. A commit passes if it
// passes any of the parts. It is only a way to save time: which other commits come along differs from laptop to laptop,
// so the caller must still test each one. With no parts, every commit passes.
type Filter []graphindex.Range

// marksVersion must change whenever a commit would get other marks. Indexes of another version are rebuilt.
const marksVersion = 1

// A mark is a kind, and 32 bits.
type markKind graphindex.Mark

const (
	markTrait markKind = iota << 32
	markTag
	markHour
	markTable
	markHash
	markRow
)

// The traits.
const (
	traitReshapes = iota // its catalog differs from a parent's, or it holds a table whole
	traitBulk            // it has too many edits for each row to get a mark
	traitDecides         // it has Resolutions
	traitDeletes
	traitMoves
	traitCrooked // it is closed, but its edits don't start from the closed commit before it
)

func (k markKind) of(n uint32) graphindex.Mark { return graphindex.Mark(k) | graphindex.Mark(n) }

func (k markKind) between(first, last uint32) Filter {
	return Filter{{First: k.of(first), Last: k.of(last)}}
}

func (k markKind) only(numbers ...uint32) (f Filter) {
	for _, n := range numbers {
		f = append(f, k.between(n, n)...)
	}
	return f
}

// Or returns the filter that passes what any of them does. None may be empty.
func (f Filter) Or(others ...Filter) Filter { return slices.Concat(f, slices.Concat(others...)) }

// Reshaping passes the commits whose catalog differs from a parent's, or that hold a table whole.
func Reshaping() Filter { return markTrait.only(traitReshapes) }

// Deciding passes the commits that have Resolutions, or that turn work down.
func Deciding() Filter { return markTrait.only(traitDecides).Or(Tagged(TagTurnsDown, TagVerdict)) }

// Deleting passes the commits whose own edits delete a row, and those that are Reshaping.
func Deleting() Filter { return markTrait.only(traitDeletes, traitBulk, traitReshapes) }

// Moving passes the commits that have a tree of moves.
func Moving() Filter { return markTrait.only(traitMoves) }

// Tagged passes the commits that have a field with one of the tags.
func Tagged(tags ...Tag) (f Filter) {
	for _, tag := range tags {
		f = append(f, markTag.only(uint32(tag))...)
	}
	return f
}

// MadeBetween passes the commits whose time is in a period. A zero time leaves that end open.
func MadeBetween(first, last time.Time) Filter {
	if last.IsZero() {
		return markHour.between(hourOf(first), math.MaxUint32)
	}
	return markHour.between(hourOf(first), max(hourOf(first), hourOf(last)))
}

func hourOf(t time.Time) uint32 { return uint32(min(max(t.Unix()/3600, 0), math.MaxUint32)) }

// HashedBetween passes the commits whose hash is in a range.
func HashedBetween(first, last chunk.Hash) Filter {
	return markHash.between(binary.BigEndian.Uint32(first[:]), binary.BigEndian.Uint32(last[:]))
}

// Editing passes the commits that themselves edit one of some tables, and those that are Reshaping.
func Editing(tables ...TableRef) Filter {
	f := Reshaping()
	for _, ref := range tables {
		f = append(f, markTable.only(ref.digests()...)...)
	}
	return f
}

func (ref TableRef) digests() []uint32 {
	return []uint32{uint32(xxh3.HashString(string(ref.ID))), uint32(xxh3.HashString(table.Fold(ref.Name)))}
}

// EditingRows passes the commits that themselves edit a row, of any table, whose key or first key column is encoded as
// one of these. It also passes those that are Reshaping, behind which keys may be encoded in another way.
func EditingRows(keys ...[]byte) Filter {
	f := markTrait.only(traitBulk, traitReshapes)
	for _, key := range keys {
		m := markOfRow(key)
		f = append(f, graphindex.Range{First: m, Last: m})
	}
	return f
}

func markOfRow(key []byte) graphindex.Mark { return markRow.of(uint32(xxh3.Hash(key))) }

// mark calls add with each of a commit's marks.
func (g *Graph) mark(c *Commit, node graphindex.Node, add func(graphindex.Mark)) error {
	reshapes, err := g.reshapes(c)
	if err != nil {
		return err
	}
	for trait, has := range [...]bool{
		traitReshapes: reshapes,
		traitDecides:  !c.Resolutions.IsZero(),
		traitMoves:    !c.Fields.Moves().IsZero(),
		traitCrooked:  node.Closed && !node.Straight,
	} {
		if has {
			add(markTrait.of(uint32(trait)))
		}
	}
	add(markHour.of(hourOf(c.Time)))
	add(markHash.of(binary.BigEndian.Uint32(c.Hash[:])))
	for _, f := range c.Fields {
		add(markTag.of(uint32(f.Tag)))
	}
	if len(c.tables) == 0 {
		return nil
	}
	catalog, err := g.Catalog(c)
	for i := 0; i < len(c.tables) && err == nil; i++ {
		if t := c.tables[i]; !t.Whole && t.position < len(catalog.Tables) {
			err = g.markEdits(catalog.Tables[t.position], t.Root, add)
		}
	}
	return err
}

func (g *Graph) reshapes(c *Commit) (bool, error) {
	for _, h := range c.Parents {
		if parent, err := g.Load(h); err != nil || !plain(c, parent) {
			return true, err
		}
	}
	return len(c.Parents) == 0, nil
}

// markEdits calls add with the marks for a tree of edits to a table.
func (g *Graph) markEdits(l *table.Layout, root chunk.Hash, add func(graphindex.Mark)) error {
	for _, digest := range RefTo(l).digests() {
		add(markTable.of(digest))
	}
	edits := g.Env.Trees.Open(root)
	if count, err := edits.Count(); count > Bulk || err != nil {
		add(markTrait.of(traitBulk))
		return err
	}
	cursor := edits.Cursor()
	for cursor.Next() {
		key := cursor.Key()
		add(markOfRow(key))
		if len(l.KeyColumns) > 1 {
			add(markOfRow(key[:value.KeySize(key, l.Columns[l.KeyColumns[0]].Type.Class())]))
		}
		if edit, _ := DecodeEdit(key, cursor.Value()); edit.New == nil { // whoever reads a malformed one says so
			add(markTrait.of(traitDeletes))
		}
	}
	return cursor.Err()
}
