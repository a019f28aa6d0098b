package bodies

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"tabletrail/internal/host"
	"tabletrail/internal/host/cluster/peer"
)

const (
	// A body up to this size is read whole, checked, and kept in memory. So
	// every node serves the newest manifest and packs, whoever owns them.
	smallBody = 256 << 10

	// firstByte is how long a node that answers pings may take to open a copy.
	firstByte = 3 * time.Second
)

// A span is part of a body.
type span struct {
	id                   string
	size, offset, length int64 // size is the whole body's
}

func (s *span) skip(n int) { s.offset, s.length = s.offset+int64(n), s.length-int64(n) }

func whole(o host.Object) span { return span{o.Body, o.Size, 0, o.Size} }

// Read returns part of o's bytes, from whichever nodes have them.
func (s *Store) Read(ctx context.Context, o host.Object, offset, length int64) (io.ReadCloser, error) {
	if o.Size > smallBody {
		r := &relay{ctx: ctx, store: s, span: span{o.Body, o.Size, offset, length}}
		return r, r.open()
	}
	data, ok := s.cache.get(o.Body)
	if !ok {
		loaded, err, _ := s.loading.Do(o.Body, func() (any, error) { return s.load(context.WithoutCancel(ctx), o) })
		if err != nil {
			return nil, err
		}
		data = loaded.([]byte)
	}
	return io.NopCloser(bytes.NewReader(data[offset : offset+length])), nil
}

func (s *Store) load(ctx context.Context, o host.Object) ([]byte, error) {
	data := make([]byte, o.Size)
	err := s.fromAny(o.Body, func(node peer.ID) error {
		body, err := s.openOn(ctx, node, whole(o))
		if err != nil {
			return err
		}
		defer body.Close()
		if _, err := io.ReadFull(body, data); err != nil {
			return err
		}
		_, _ = io.Copy(io.Discard, body) // reaching the end frees the connection
		if sum := md5.Sum(data); hex.EncodeToString(sum[:]) != o.ETag {
			return fmt.Errorf("node %d: %w", node, errDamaged)
		}
		return nil
	})
	if err == nil {
		s.cache.put(o.Body, data)
	}
	return data, err
}

// A relay reads a span from one copy, and carries on from another if that fails.
type relay struct {
	ctx   context.Context
	store *Store
	span  // what is left
	from  io.ReadCloser
	opens int
}

func (r *relay) open() error {
	r.opens++
	return r.store.fromAny(r.id, func(node peer.ID) error {
		from, err := r.store.openOn(r.ctx, node, r.span)
		if err == nil {
			r.from = from
		}
		return err
	})
}

func (r *relay) Read(p []byte) (int, error) {
	for {
		n, err := r.from.Read(p)
		r.skip(n)
		switch {
		case err == nil, r.length == 0 && errors.Is(err, io.EOF):
			return n, err
		case n > 0:
			return n, nil // the next call meets the error again
		case r.opens > copiesAtRest:
			return 0, fmt.Errorf("%w: %v", host.ErrUnavailable, err) //nolint:errorlint // it must not pass for io.EOF
		}
		_ = r.from.Close()
		if err := r.open(); err != nil {
			return 0, err
		}
	}
}

func (r *relay) Close() error { return r.from.Close() }

// fromAny calls try for one node after another until it succeeds: this node if
// it has a copy, the owners in a random order, the rest, and last the silent.
func (s *Store) fromAny(id string, try func(peer.ID) error) error {
	nodes := s.rank(id)
	rand.Shuffle(copiesAtRest, func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	nodes = slices.DeleteFunc(nodes, func(node peer.ID) bool { return node == s.net.Self() })
	nodes = s.demote(nodes, 0)
	if s.disk.has(id) {
		nodes = slices.Insert(nodes, 0, s.net.Self())
	} else {
		nodes = append(nodes, s.net.Self()) // a copy may arrive meanwhile
	}
	var failures []error
	for _, node := range nodes {
		err := try(node)
		if err == nil {
			return nil
		}
		failures = append(failures, err)
	}
	return fmt.Errorf("%w: no node gave the body: %w", host.ErrUnavailable, errors.Join(failures...))
}

func (s *Store) openOn(ctx context.Context, node peer.ID, part span) (io.ReadCloser, error) {
	if node == s.net.Self() {
		return s.disk.open(part)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer time.AfterFunc(firstByte, cancel).Stop()
	body, err := s.net.Stream(ctx, node, "/fetch", fmt.Sprintf("%s %d %d %d", part.id, part.size, part.offset, part.length), nil)
	if err != nil {
		cancel()
		return nil, err
	}
	return peer.OnClose(body, cancel), nil
}
