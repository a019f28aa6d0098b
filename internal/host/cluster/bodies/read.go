package bodies

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tabletrail/internal/host"
	"tabletrail/internal/host/cluster/peer"
)

const (
	// Bodies are read, sent between nodes and cached in pieces of this size.
	// So every node serves what is in demand, whoever owns it.
	pieceSize = 256 << 10
	// pieceTime is how long a node that answers pings may take over a piece.
	pieceTime = 3 * time.Second
)

// A piece is part of a body.
type piece struct {
	id          string
	size, index int64 // size is the whole body's
}

func (p piece) String() string { return fmt.Sprintf("%s %d %d", p.id, p.size, p.index) }

func parsePiece(text []byte) (p piece, err error) {
	if _, err := fmt.Sscan(string(text), &p.id, &p.size, &p.index); err != nil {
		return p, err
	}
	if p.index < 0 || p.size < 0 || p.index > p.size/pieceSize {
		return p, fmt.Errorf("there is no piece %s", p)
	}
	return p, nil
}

// Read returns part of o's bytes, from whichever nodes have them. If a copy
// fails midway, it carries on from another.
func (s *Store) Read(ctx context.Context, o host.Object, offset, length int64) (io.Reader, error) {
	r := &reader{o: o, offset: offset, load: func(p piece) ([]byte, error) { return s.cached(ctx, p) }}
	return io.LimitReader(r, length), r.fill()
}

// A reader reads a body from offset to its end.
type reader struct {
	o      host.Object
	offset int64
	load   func(piece) ([]byte, error)
	next   []byte // loaded, from offset on
}

func (r *reader) fill() error {
	if len(r.next) > 0 || r.offset >= r.o.Size {
		return nil
	}
	data, err := r.load(piece{r.o.Body, r.o.Size, r.offset / pieceSize})
	if err == nil {
		r.next = data[r.offset%pieceSize:]
	}
	return err
}

func (r *reader) Read(p []byte) (int, error) {
	if r.offset >= r.o.Size {
		return 0, io.EOF
	}
	err := r.fill()
	n := copy(p, r.next)
	r.next = r.next[n:]
	r.offset += int64(n)
	return n, err
}

func (s *Store) cached(ctx context.Context, p piece) ([]byte, error) {
	if data, ok := s.cache.get(p); ok {
		return data, nil
	}
	data, err, _ := s.loading.Do(p.String(), func() (any, error) {
		ctx := context.WithoutCancel(ctx) // others may be waiting for it
		data, err := s.load(ctx, p)
		if errors.Is(err, host.ErrNotFound) { // a copy may have moved between two answers
			data, err = s.load(ctx, p)
		}
		if err == nil {
			s.cache.put(p, data)
		}
		return data, err
	})
	return data.([]byte), err
}

// load tries this node, the owners in a random order, the rest, and last the silent.
func (s *Store) load(ctx context.Context, p piece) ([]byte, error) {
	if data, err := s.disk.read(p); err == nil {
		return data, nil
	}
	nodes := s.rank(p.id)
	rand.Shuffle(copiesAtRest, func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	nodes = s.demote(slices.DeleteFunc(nodes, func(node peer.ID) bool { return node == s.net.Self() }), 0)
	var failures []error
	for _, node := range nodes {
		data, err := s.fetch(ctx, node, p)
		if err == nil {
			return data, nil
		}
		failures = append(failures, err)
	}
	data, err := s.disk.read(p)
	if err == nil {
		return data, nil // a copy arrived meanwhile
	}
	if !slices.ContainsFunc(append(failures, err), mayHideCopy) {
		return nil, fmt.Errorf("%w: every node has lost the body", host.ErrNotFound)
	}
	return nil, fmt.Errorf("%w: no node gave the body: %v", host.ErrUnavailable, errors.Join(failures...)) //nolint:errorlint // a peer's io.EOF must not pass for the body's
}

// mayHideCopy reports whether a failure is anything but a node's word that it has no sound copy. A peer's comes as text.
func mayHideCopy(err error) bool {
	return !strings.Contains(err.Error(), errNotHeld.Error()) && !strings.Contains(err.Error(), errDamaged.Error())
}

func (s *Store) fetch(ctx context.Context, node peer.ID, p piece) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, pieceTime)
	defer cancel()
	return s.net.Call(ctx, node, "/piece", []byte(p.String()))
}
