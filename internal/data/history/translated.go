package history

import (
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// The tags of the fields that package regions writes, when it translates a commit from one log to another.
const (
	TagLifted    Tag = 160 // it stands for a region's commit in the whole survey
	TagLowered   Tag = 161 // it is a region's part of a commit of the whole survey
	TagOnlyJoins Tag = 162 // this merge says nothing of its own, so whoever has its parents takes nothing from it
	TagMustWait  Tag = 163 // some of its changes may land only by a review
	TagStandsIn  Tag = 165 // it was lifted over a version that the whole survey had lost, and may be there twice
	TagWithholds Tag = 167 // it was lowered without some rows that its original brings into the region
)

// A Lifting says which commit of a region a commit stands for.
type Lifting struct {
	Region   string
	Original chunk.Hash
	// Basis is the newest of the whole survey's commits that the original had a part of. The rows that the region lacks
	// are as they were there.
	Basis chunk.Hash
}

// Field returns the lifting as a commit records it.
func (l Lifting) Field() Field {
	return Field{Tag: TagLifted, Bytes: slices.Concat(l.Original[:], l.Basis[:], []byte(l.Region))}
}

// Lifting returns what a lifted commit records, and the zero value for any other.
func (c *Commit) Lifting() Lifting {
	for _, f := range c.Fields {
		if f.Tag == TagLifted && len(f.Bytes) > 2*chunk.HashSize {
			return Lifting{Original: chunk.Hash(f.Bytes), Basis: chunk.Hash(f.Bytes[chunk.HashSize:]), Region: string(f.Bytes[2*chunk.HashSize:])}
		}
	}
	return Lifting{}
}

// IsLifted reports whether a commit was made in a region. Its author saw only some of its rows, so its tables may break
// a constraint, and it is never made a shared head.
func (c *Commit) IsLifted() bool { return c.has(TagLifted) }

// Withholds reports whether a commit has the field of TagWithholds.
func (c *Commit) Withholds() bool { return c.has(TagWithholds) }

// StandsIn reports whether a commit has the field of TagStandsIn.
func (c *Commit) StandsIn() bool { return c.has(TagStandsIn) }

// LoweredField records that a commit is a region's part of another.
func LoweredField(whole chunk.Hash) Field { return Field{Tag: TagLowered, Bytes: whole[:]} }

// LoweredFrom returns the whole survey's commit of which this one is a part, or zero.
func (c *Commit) LoweredFrom() chunk.Hash {
	for _, f := range c.Fields {
		if f.Tag == TagLowered && len(f.Bytes) == chunk.HashSize {
			return chunk.Hash(f.Bytes)
		}
	}
	return chunk.Hash{}
}

// OnlyJoins reports whether a commit is a merge with the field of TagOnlyJoins.
func (c *Commit) OnlyJoins() bool { return len(c.Parents) > 1 && c.has(TagOnlyJoins) }

// IsTranslated reports whether a commit has a field that only an exchange may write.
func (c *Commit) IsTranslated() bool {
	return c.has(TagLifted) || c.has(TagLowered) || c.has(TagOnlyJoins)
}

// A Wait says which of a commit's changes may land only by a review. Unless Table or Definitions is set, that is all.
type Wait struct {
	Table table.ID
	// Keys are in order. Without any, all changes to the table wait.
	Keys []string
	// Definitions says that the changes to definitions wait.
	Definitions bool
	// Overwrites says that the changes are to rows which their author could not see. No review may put others in their place.
	Overwrites bool
	// Reason follows the words "the sync", as in "changes rows of sites that are not its region's".
	Reason string
}

// mostWaitingKeys is how many keys a Wait lists. With more it lists none.
const mostWaitingKeys = 4096

// Field returns the wait as a commit records it.
func (w Wait) Field() Field {
	var out wire.Writer
	out.Bool(w.Definitions)
	out.Bool(w.Overwrites)
	out.Text(w.Reason)
	for i := 0; i < len(w.Keys) && len(w.Keys) <= mostWaitingKeys; i++ {
		out.Text(w.Keys[i])
	}
	return Field{Tag: TagMustWait, Table: w.Table, Bytes: out}
}

// Waits returns those that the fields record.
func (fields Fields) Waits() (waits []Wait, err error) {
	for _, f := range fields.Tagged(TagMustWait) {
		r := wire.NewReader(f.Bytes)
		w := Wait{Table: f.Table, Definitions: r.Bool(), Overwrites: r.Bool(), Reason: r.Text()}
		for r.More() {
			w.Keys = append(w.Keys, r.Text())
		}
		if err := r.End("the record of what must wait"); err != nil {
			return nil, err
		}
		waits = append(waits, w)
	}
	return waits, nil
}
