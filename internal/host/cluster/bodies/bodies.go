// Package bodies spreads objects' bytes over a cluster's disks. A body never
// changes and its name is never used again, so its copies need no agreement.
//
// Each body ranks the nodes by a hash of its name and theirs. The first three
// own it; while one of them is gone, the next in rank stands in.
package bodies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"tabletrail/internal/host"
	"tabletrail/internal/host/cluster/peer"
	"tabletrail/internal/host/folder"
)

const (
	copiesBeforeAnswer = 2
	copiesAtRest       = 3
)

// A Store is one node's part in keeping bodies. It is safe for concurrent use.
type Store struct {
	net      *peer.Net
	disk     *disk
	cache    cache
	loading  singleflight.Group
	missing  atomic.Int64
	repaired atomic.Int64
}

// Open finds the copies in f, and sets its handlers on net.
func Open(f *folder.Folder, net *peer.Net) (*Store, error) {
	d, err := openDisk(f)
	if err != nil {
		return nil, err
	}
	net.HandleUpload("/store", func(argument string, body io.Reader) error {
		id, etag, _ := strings.Cut(argument, " ")
		return d.store(id, etag, body)
	})
	net.Handle("/piece", func(_ context.Context, request []byte) ([]byte, error) {
		p, err := parsePiece(request)
		if err != nil {
			return nil, err
		}
		return d.read(p)
	})
	s := &Store{net: net, disk: d}
	s.Doubt()
	return s, nil
}

// Doubt makes Counts give a missing copy until the next Tidy. It is for a node whose
// catalog may be behind, since an operator who sees none missing destroys a disk.
func (s *Store) Doubt() { s.missing.CompareAndSwap(0, 1) }

// Counts returns the copies on this node's disk, those that it should have and
// lacked at the last Tidy, and those that it has made again since it started.
func (s *Store) Counts() (held, missing, repaired int64) {
	return int64(s.disk.count()), s.missing.Load(), s.repaired.Load()
}

// rank returns every node, the body's owners first.
func (s *Store) rank(id string) []peer.ID {
	seed, _ := strconv.ParseUint(id[:16], 16, 64)
	score := func(node peer.ID) uint64 { // SplitMix64
		x := seed + node*0x9e3779b97f4a7c15
		x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
		x = (x ^ x>>27) * 0x94d049bb133111eb
		return x ^ x>>31
	}
	nodes := s.net.All()
	slices.SortFunc(nodes, func(a, b peer.ID) int { return cmp.Compare(score(a), score(b)) })
	return nodes
}

// demote moves the nodes that have been silent for longer than limit to the end.
func (s *Store) demote(nodes []peer.ID, limit time.Duration) []peer.ID {
	var silent []peer.ID
	nodes = slices.DeleteFunc(nodes, func(node peer.ID) bool {
		gone := s.net.Silence(node) > limit
		if gone {
			silent = append(silent, node)
		}
		return gone
	})
	return append(nodes, silent...)
}

// Spread copies a draft, which holds o's bytes, to three nodes. It returns once
// two have it on disk. It discards the draft when it has finished with it.
func (s *Store) Spread(ctx context.Context, o host.Object, draft *folder.Draft) error {
	enough := make(chan error, 1)
	go func() {
		defer draft.Discard()
		s.spread(context.WithoutCancel(ctx), o, draft, enough)
	}()
	select {
	case err := <-enough:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Store) spread(ctx context.Context, o host.Object, draft *folder.Draft, enough chan<- error) {
	// The time limit guards against a node that answers pings while its disk hangs.
	const slowestRate = 1 << 20 // bytes a second
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second+time.Duration(o.Size/slowestRate)*time.Second)
	defer cancel()

	nodes := s.demote(s.rank(o.Body), 0)
	results := make(chan error)
	var failures []error
	for running, stored := 0, 0; ; running-- {
		for ; running+stored < copiesAtRest && len(nodes) > 0; running++ {
			go func(node peer.ID) { results <- s.copyTo(ctx, node, o, draft) }(nodes[0])
			nodes = nodes[1:]
		}
		if running == 0 {
			if stored < copiesBeforeAnswer {
				enough <- fmt.Errorf("%w: the body reached fewer than two disks: %w", host.ErrUnavailable, errors.Join(failures...))
			}
			return
		}
		if err := <-results; err != nil {
			failures = append(failures, err)
		} else if stored++; stored == copiesBeforeAnswer {
			enough <- nil
		}
	}
}

func (s *Store) copyTo(ctx context.Context, node peer.ID, o host.Object, draft *folder.Draft) error {
	if node == s.net.Self() {
		return s.disk.keep(o.Body, o.Size, draft)
	}
	return s.net.Upload(ctx, node, "/store", o.Body+" "+o.ETag, io.NewSectionReader(draft, 0, o.Size))
}
