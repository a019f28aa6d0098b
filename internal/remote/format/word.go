package format

import "tabletrail/internal/storage/wire"

// A Word says whether the survey's home is known to lack work that it once had. Carriers pass it on beside their copy
// of the home's branches, which it may call into doubt. The zero Word says that nobody has heard of a loss.
type Word struct {
	// Rank orders words. A loss gets at least the Unix time, and its end one more than the loss.
	Rank uint64 `json:"rank"`
	Lost bool   `json:"lost,omitempty"`
}

// Outranks reports whether w is later than another. In doubt, a loss is.
func (w Word) Outranks(other Word) bool {
	return w.Rank > other.Rank || w.Rank == other.Rank && w.Lost && !other.Lost
}

func (w Word) encode() (out wire.Writer) {
	if w != (Word{}) {
		out.Uint(w.Rank)
		out.Bool(w.Lost)
	}
	return out
}

func readWord(r *wire.Reader) Word {
	w := Word{Rank: r.Uint(), Lost: r.Bool()}
	r.Require(w.Rank < 1<<62)
	return w
}
