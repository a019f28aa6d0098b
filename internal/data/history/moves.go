package history

import "tabletrail/internal/storage/chunk"

// From format 2 to 4, a commit's field of moves has the tree of its own moves, if it made any (see table.RecordedMoves).
// Its bytes count the commits that have such a tree, among it and its ancestors.

// Moves returns the root of the tree of moves, or zero.
func (fields Fields) Moves() chunk.Hash {
	for _, f := range fields {
		if f.Tag == TagMoves && len(f.Trees) > 0 {
			return f.Trees[0]
		}
	}
	return chunk.Hash{}
}

// fieldsOf returns a draft's fields. One that is made as an earlier release made it has that count.
func fieldsOf(d Draft) Fields {
	fields := d.Fields.Without(func(f Field) bool { return f.Tag == TagMoves || f.Tag == TagBoxes })
	if d.StampedLike != nil {
		for _, f := range d.StampedLike.Fields.Tagged(TagMoves) {
			fields = fields.With(Field{Tag: TagMoves, Bytes: f.Bytes})
		}
	}
	return fields
}
