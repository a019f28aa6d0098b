package pack

import (
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// The payload of a record may name commits of its own pack, as a joined file's summary does for each landing. Such a
// record is written with kindNaming in place of its kind, and without those hashes:
//
//	kindNaming | for each hash: length and the bytes before it | how many chunks back | then length and the rest | 0
const kindNaming = 0

// appendOther writes the last of some pieces, which is of sortOther.
func appendOther(w *wire.Writer, pieces []piece, commits map[chunk.Hash]int) {
	p := &pieces[len(pieces)-1]
	start := len(*w)
	*w = append(*w, byte(p.kind))
	rest := p.payload
	for at := 0; p.kind == chunk.KindRecord && len(commits) > 0 && at+chunk.HashSize <= len(rest); at++ {
		place, named := commits[chunk.Hash(rest[at:])]
		if !named {
			continue
		}
		w.Count(at)
		w.Raw(rest[:at])
		w.Count(len(pieces) - 1 - place)
		rest = rest[at+chunk.HashSize:]
		at = -1
	}
	w.Count(len(rest))
	w.Raw(rest)
	if len(rest) < len(p.payload) {
		(*w)[start] = kindNaming
		w.Count(0)
	}
}

// appendOther completes a chunk that has its header, and sets its kind.
func (b *rebuilder) appendOther(data []byte) []byte {
	r := b.others
	copy(data, r.Raw(1))
	data = append(data, r.Raw(r.Count())...)
	for data[0] == kindNaming && b.r.Require(len(data) <= b.left) {
		if back := r.Below(len(b.chunks) + 1); back == 0 {
			data[0] = byte(chunk.KindRecord)
		} else {
			data = append(data, b.chunks[len(b.chunks)-back].Hash[:]...)
			data = append(data, r.Raw(r.Count())...)
		}
	}
	b.r.Require(r.OK())
	return data
}
