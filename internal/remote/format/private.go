package format

import "tabletrail/internal/storage/wire"

// Private tells of the private columns of main. It is zero if that has never had any.
type Private struct {
	// Digest is of their tables' IDs and their own, or empty if there are none.
	Digest string
	// Since is the generation in which they last changed, if only between two heads.
	Since uint64
}

func (p Private) encode() []byte {
	var w wire.Writer
	if p.Since > 0 {
		w.Uint(p.Since)
		w.Text(p.Digest)
	}
	return w
}

func readPrivate(r *wire.Reader) Private { return Private{Since: r.Uint(), Digest: r.Text()} }
