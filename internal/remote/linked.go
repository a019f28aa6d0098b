package remote

import (
	"bytes"
	"cmp"
	"context"
	"runtime"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote/pack"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

const (
	// mostSwelling is how many times its own size a pack may take up in memory while it waits. Few take twice.
	mostSwelling = 6
	// stowedPart is the most bytes that one chunk of stow's holds.
	stowedPart = 4 << 20
)

// linkedChunks are those of a pack's chunks that refer to others, and so must wait for earlier packs. They are in
// memory, or else stowed.
type linkedChunks struct {
	inMemory [][]byte
	stowed   chunk.Hash
}

// PutLeaves stores the chunks of a pack that refer to nothing, and returns the rest, which must wait for earlier packs.
func (client *Client) PutLeaves(data []byte, what string) ([][]byte, error) {
	linked, err := client.unpack(data, what, func(chunk.Hash) {})
	if err != nil {
		return nil, err
	}
	return linked.load(client.Repo.Store)
}

// PutAll stores the chunks that PutLeaves left, less any that refers to one which is missing. Signatures go in the book.
func (client *Client) PutAll(chunks [][]byte) error {
	store := &recalling{Store: client.Repo.Store, graph: client.Repo.Graph}
	for _, data := range chunks {
		if signature.IsChunk(data) {
			members.Receive(client.Repo.Graph, data)
		} else if err := PutClosed(store, data); err != nil {
			return err
		}
	}
	return nil
}

// A recalling store remembers the last few chunks that it was given, or was found to have. Most of what a commit refers
// to is among those. It also gives each commit to the graph, which then need not read it back. It is for one goroutine.
type recalling struct {
	chunk.Store
	graph  *history.Graph
	lately [64]chunk.Hash
}

func (s *recalling) Has(h chunk.Hash) bool {
	place := &s.lately[int(h[0])%len(s.lately)]
	if *place != h && s.Store.Has(h) {
		*place = h
	}
	return *place == h
}

func (s *recalling) Put(data []byte) (chunk.Hash, error) {
	h, err := s.Store.Put(data)
	if err != nil {
		return h, err
	}
	s.lately[int(h[0])%len(s.lately)] = h
	if chunk.Kind(data[0]).IsCommit() {
		s.graph.Expect(h, data)
	}
	return h, nil
}

// unpack is PutLeaves for a pack that may have to wait beside many others. It shows the name of each leaf to stored.
func (client *Client) unpack(data []byte, what string, stored func(chunk.Hash)) (linkedChunks, error) {
	size, err := pack.Size(data, pack.Max, what)
	if err != nil {
		return linkedChunks{}, err
	}
	weight := int64(max(size, pack.Max/runtime.GOMAXPROCS(0))) // more at once than there are cores would only take memory
	_ = client.unpacking.Acquire(context.Background(), weight) // it can't fail, and its holders wait for nobody
	defer client.unpacking.Release(weight)
	chunks, err := pack.Decode(data, pack.Max, what)
	if err != nil {
		return linkedChunks{}, err
	}
	var linked [][]byte
	for _, c := range chunks {
		if c.Refs().Len() > 0 {
			linked = append(linked, bytes.Clone(c.Data))
			continue
		}
		if err := client.Repo.Store.PutNamed(c.Hash, c.Data); err != nil {
			return linkedChunks{}, err
		}
		stored(c.Hash)
	}
	return keepLinked(client.Repo.Store, linked, len(data))
}

// keepLinked keeps the linked chunks of a pack of this size. So the memory of the packs that wait is bounded by their
// size on the link, however well they compress.
func keepLinked(store chunk.Store, linked [][]byte, packSize int) (linkedChunks, error) {
	size := 0
	for _, data := range linked {
		size += len(data)
	}
	if size <= mostSwelling*packSize {
		return linkedChunks{inMemory: linked}, nil
	}
	h, err := stow(store, linked)
	return linkedChunks{stowed: h}, err
}

// stow stores chunks inside others, where they don't count as present. They are end to end, each after its length, in
// the payloads of the chunks that the result refers to, and then in its own.
func stow(store chunk.Store, linked [][]byte) (chunk.Hash, error) {
	var rest wire.Writer
	for _, data := range linked {
		rest.Count(len(data))
		rest.Raw(data)
	}
	var parts []chunk.Hash
	for ; len(rest) > stowedPart; rest = rest[stowedPart:] {
		h, err := store.Put(append(chunk.AppendHeader(nil, chunk.KindRecord), rest[:stowedPart]...))
		if err != nil {
			return h, err
		}
		parts = append(parts, h)
	}
	return store.Put(append(chunk.AppendHeader(nil, chunk.KindRecord, parts...), rest...))
}

func (l linkedChunks) load(store chunk.Reader) (linked [][]byte, err error) {
	if l.stowed.IsZero() {
		return l.inMemory, nil
	}
	parts, last, err := chunk.Load(store, l.stowed, chunk.KindRecord)
	var payloads [][]byte
	for i := 0; i < parts.Len() && err == nil; i++ {
		var payload []byte
		_, payload, err = chunk.Load(store, parts.At(i), chunk.KindRecord)
		payloads = append(payloads, payload)
	}
	r := wire.NewReader(slices.Concat(append(payloads, last)...))
	for r.More() {
		linked = append(linked, r.Raw(r.Count()))
	}
	return linked, cmp.Or(err, r.End("a pack that was fetched before"))
}
