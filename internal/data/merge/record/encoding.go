package record

import (
	"bytes"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// addingStep is what a conflict's Adding is multiplied by, to be stored in one number with its Kind.
const addingStep = 32

// Update stores a changed conflict under the ID that it has.
func (l *Ledger) Update(c *Conflict) error {
	if c.Kind == Tangle {
		if err := l.putMembers(c.ID, c.Members); err != nil {
			return err
		}
	}
	return l.UpdateHeading(c)
}

// UpdateHeading is Update, but leaves a tangle's members as they are stored.
func (l *Ledger) UpdateHeading(c *Conflict) error {
	w := make(wire.Writer, 0, 128)
	for _, n := range [...]int{int(c.Kind) + int(c.Adding)*addingStep, l.positionOf(c.Table) + 1, c.Column + 1, int(c.Aspects), c.Source, c.Revision} {
		w.Count(n)
	}
	w.Text(c.Subject)
	WriteOptional(&w, c.Key)
	WriteOptional(&w, c.Mark)
	for side, own := range c.Sides {
		WriteOptional(&w, own.Key)
		WriteOptional(&w, own.Data)
		w.Text(c.Authors[side])
		w.Bool(c.SureAuthor[side])
	}
	if c.Stamp != (Stamp{}) {
		c.Stamp.Write(&w)
		w.Bool(c.Masked)
		w.Bool(c.FollowsAnswer)
	}
	return l.rows.Put(c.ID, w)
}

// positionOf returns where a layout is among the ledger's, to which it may add it, or -1 for nil.
func (l *Ledger) positionOf(layout *table.Layout) int {
	if layout != nil && !slices.Contains(l.layouts, layout) {
		l.layouts = append(l.layouts, layout)
	}
	return slices.Index(l.layouts, layout)
}

// decode returns a conflict without its members. It keeps data.
func (l *Ledger) decode(id, data []byte) (*Conflict, error) {
	const most = 1 << 30
	r := wire.NewReader(data)
	kinds := r.Below(int(addingCount) * addingStep)
	c := &Conflict{ID: bytes.Clone(id), Kind: Kind(kinds % addingStep), Adding: Adding(kinds / addingStep)}
	r.Require(c.Kind < KindCount)
	columns := 0
	if layout := r.Below(len(l.layouts) + 1); layout > 0 {
		c.Table = l.layouts[layout-1]
		columns = len(c.Table.Columns)
	}
	c.Column = r.Below(columns+1) - 1
	c.Aspects = Aspect(r.Uint())
	c.Source = r.Below(l.sources)
	c.Revision = r.Below(most)
	c.Subject = r.Text()
	c.Key = bytes.Clone(ReadOptional(r)) // whoever keeps it must not keep the rows too
	c.Mark = ReadOptional(r)
	for side := range c.Sides {
		c.Sides[side] = rowops.Row{Key: ReadOptional(r), Data: ReadOptional(r)}
		c.Authors[side] = r.Text()
		c.SureAuthor[side] = r.Bool()
	}
	if r.More() {
		c.Stamp = ReadStamp(r)
		c.Masked = r.More() && r.Bool()
		c.FollowsAnswer = r.More() && r.Bool()
	}
	r.Require((c.Table == nil) == (c.Aspects&OfView != 0) && (c.Key != nil || c.Kind == Schema || c.Kind == Rule) && (!c.InCell() || c.Column >= 0))
	return c, r.End("a conflict row")
}

// WriteOptional writes bytes so that nil and empty stay apart.
func WriteOptional(w *wire.Writer, b []byte) {
	w.Bool(b != nil)
	if b != nil {
		w.Count(len(b))
		w.Raw(b)
	}
}

// ReadOptional reads what WriteOptional wrote.
func ReadOptional(r *wire.Reader) []byte {
	if !r.Bool() {
		return nil
	}
	if b := r.Raw(r.Count()); len(b) > 0 {
		return slices.Clip(b)
	}
	return []byte{}
}

// An Identity names a conflict in a review of several sources. The sources are merged again after each decision, and
// the conflict that one source has over one thing has the same identity every time.
type Identity [16]byte

// A Stamp tells what a conflict was just after its source was merged in, whatever later sources have made of it.
type Stamp struct {
	Identity Identity
	// Ours is a digest of our side.
	Ours [16]byte
}

// Write encodes the stamp.
func (s Stamp) Write(w *wire.Writer) {
	w.Hash(chunk.Hash(append(s.Identity[:], s.Ours[:]...)))
}

// ReadStamp reads what Write wrote.
func ReadStamp(r *wire.Reader) Stamp {
	both := r.Hash()
	return Stamp{Identity(both[:]), [16]byte(both[len(Identity{}):])}
}
