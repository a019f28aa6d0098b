// Package cluster is the stand-in host as many nodes. Each Node is a host.Store
// that answers any request, linearizably.
//
// Names and versions go through Raft (package consensus). The bytes go around
// it, to three of the nodes (package bodies), before the name is proposed.
package cluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/host"
	"tabletrail/internal/host/cluster/bodies"
	"tabletrail/internal/host/cluster/consensus"
	"tabletrail/internal/host/cluster/peer"
	"tabletrail/internal/host/folder"
	"tabletrail/internal/host/sigv4"
)

// The sizes that a cluster can have. The size is fixed when it is first started.
const (
	MinNodes = 3
	MaxNodes = 31
)

// Config describes one node.
type Config struct {
	Dir   string
	Self  int      // this node's place in Peers, counted from 1
	Peers []string // each node's host:port for traffic between nodes, in the same order on all
	Key   *sigv4.Key
	TLS   *tls.Config // for calling other nodes; nil for plain HTTP

	// Grace is how long a body has to get from one node's disk into the
	// catalog. An unnamed body is kept for once or twice as long. 0 is ten minutes.
	Grace time.Duration
	// CompactEvery is the least number of entries between snapshots. 0 is 5,000.
	CompactEvery uint64
}

// CheckSize returns an error unless a cluster can have that many nodes.
func CheckSize(nodes int) error {
	if nodes < MinNodes || nodes > MaxNodes {
		return fmt.Errorf("a cluster has %d to %d nodes, not %d; for one node, use bucket serve", MinNodes, MaxNodes, nodes)
	}
	return nil
}

func format(self, nodes int) string {
	return fmt.Sprintf("tabletrail bucket node 1: node %d of %d", self, nodes)
}

// CheckFolder returns an error if dir holds another node's data. It changes nothing.
func CheckFolder(dir string, self, nodes int) error { return folder.Check(dir, format(self, nodes)) }

// A Node is one member of a cluster.
type Node struct {
	folder *folder.Folder
	net    *peer.Net
	log    *consensus.Log
	bodies *bodies.Store
	state  state
	grace  time.Duration
}

// Open opens a node's folder, making it if it is empty or missing. The caller
// must serve PeerHandler on the node's own address in Peers, and call Run.
func Open(c Config) (*Node, error) {
	if err := CheckSize(len(c.Peers)); err != nil {
		return nil, err
	}
	f, err := folder.Open(c.Dir, format(c.Self, len(c.Peers)))
	if err != nil {
		return nil, err
	}
	n := &Node{folder: f, net: peer.New(peer.ID(c.Self), c.Peers, c.Key, c.TLS), grace: cmp.Or(c.Grace, 10*time.Minute)}
	n.state.Store(&view{Catalog: host.NewCatalog()})
	if n.bodies, err = bodies.Open(f, n.net); err == nil {
		n.log, err = consensus.Open(f, n.net, &n.state, cmp.Or(c.CompactEvery, 5000))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", c.Dir, err), f.Close())
	}
	return n, nil
}

// PeerHandler answers the other nodes.
func (n *Node) PeerHandler() http.Handler { return n.net }

// Run takes part in the cluster until ctx ends or the log can't be written,
// and then closes the folder. It calls ready once, when the node has caught up.
func (n *Node) Run(ctx context.Context, ready func()) error {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { n.net.Run(ctx, n.logPeer) })
	group.Go(func() { n.advanceHorizon(ctx) })
	group.Go(func() {
		for n.log.Barrier(ctx) != nil {
			if !async.Pause(ctx, 20*time.Millisecond) {
				return
			}
		}
		ready()
		n.tidy(ctx)
	})
	err := n.log.Run(ctx)
	cancel()
	group.Wait()
	return errors.Join(err, n.folder.Close())
}

func (n *Node) logPeer(id peer.ID, err error) {
	if err != nil {
		slog.Warn("lost contact", "node", n.net.Self(), "peer", id, "err", err)
	} else {
		slog.Info("in contact", "node", n.net.Self(), "peer", id)
	}
}

// tidy spends at most a fiftieth of a core on looking for work.
func (n *Node) tidy(ctx context.Context) {
	for gap := time.Duration(0); async.Pause(ctx, gap); {
		gap = 500 * time.Millisecond
		if n.log.Barrier(ctx) != nil {
			n.bodies.Doubt()
			continue
		}
		v := n.state.Load()
		gap = max(gap, 50*n.bodies.Tidy(ctx, v.objects(), v.horizon))
	}
}

// advanceHorizon has the leader move the horizon to where the log stood one
// grace period ago.
func (n *Node) advanceHorizon(ctx context.Context) {
	for mark := uint64(0); async.Pause(ctx, n.grace); {
		status := n.log.Status()
		if status.Leader == n.net.Self() && mark > n.state.Load().horizon {
			_ = n.propose(ctx, command{Horizon: mark}) // or the next period does it
		}
		mark = status.Applied
	}
}

// Gauges returns the node's figures for the status page.
func (n *Node) Gauges() []host.Gauge {
	status := n.log.Status()
	held, missing, repaired := n.bodies.Counts()
	joined := int64(0)
	if status.Joined {
		joined = 1
	}
	return append(n.state.Load().Gauges(), []host.Gauge{
		{Name: "node", Help: "this node's number", Value: int64(n.net.Self())},
		{Name: "nodes", Help: "nodes in the cluster", Value: int64(n.net.Size())},
		{Name: "nodes_reachable", Help: "nodes that answer this one, itself included", Value: int64(n.net.Reachable())},
		{Name: "joined", Help: "1 once this node has caught up enough to vote", Value: joined},
		{Name: "leader", Help: "the leader's number, or 0 if this node knows of none", Value: int64(status.Leader)},
		{Name: "term", Help: "Raft's term", Value: int64(status.Term)},
		{Name: "applied_index", Help: "log entries applied", Value: int64(status.Applied)},
		{Name: "bodies_held", Help: "copies on this node's disk", Value: held},
		{Name: "bodies_missing", Help: "copies that this node has still to fetch, and at least 1 while it can't tell", Value: missing},
		{Name: "bodies_repaired", Help: "copies that this node has made again", Value: repaired},
	}...)
}
