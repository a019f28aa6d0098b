package format

// An index file that lists other index files ends in a roll: the id of each record under it, newest first, or zeros
// where its writer didn't know. One small read of it shows that a log has a place, where the index takes one for each
// level. The roll lies outside the span's digest, and is only believed where it has the very id that is looked for.
// A writer on a slow link leaves out its end.

// highestRoll is the highest level whose files have a roll. Above it they would take megabytes.
const highestRoll = 3

// HasRoll reports whether the span's file may have a roll. One of format 1 has none.
func (s Span) HasRoll() bool { return s.Level > 0 && s.Level <= highestRoll }

// RollAt returns where in the span's file the id of a generation is.
func (s Span) RollAt(generation uint64) (offset, size int64) {
	size = int64(len(ID{}))
	return s.Offset + s.Size + int64(s.Last-generation)*size, size
}

// RollSize returns the bytes that the ids of the span's generations take.
func (s Span) RollSize() int { return int(s.Last-s.First+1) * len(ID{}) }
