package consensus

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"tabletrail/internal/base/must"
	"tabletrail/internal/host/cluster/peer"
	"tabletrail/internal/host/folder"
)

// These tests hold the rules that only a rare race would expose. Package
// hostcmd tests whole nodes under faults.

type counter struct {
	atomic.Int64
	// encoding is held to keep a snapshot from being finished.
	encoding sync.Mutex
}

func (c *counter) Apply([]byte) error     { c.Add(1); return nil }
func (c *counter) Restore(b []byte) error { c.Store(int64(len(b))); return nil }

func (c *counter) Snapshot() func() ([]byte, error) {
	state := make([]byte, c.Load())
	return func() ([]byte, error) {
		c.encoding.Lock()
		defer c.encoding.Unlock()
		return state, nil
	}
}

type member struct {
	atomic.Pointer[Log]
	applied counter
	stop    func()
}

// newTrio returns three members, and a function that starts one on an empty disk.
func newTrio(t *testing.T) ([]*member, func(int)) {
	members, addrs := []*member{{}, {}, {}}, []string{}
	for _, m := range members {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if l := m.Load(); l != nil {
				l.net.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(server.Close)
		addrs = append(addrs, server.Listener.Addr().String())
	}
	start := func(i int) {
		f := must.Get(folder.Open(t.TempDir(), "test"))
		l := must.Get(Open(f, peer.New(peer.ID(i+1), addrs, nil, nil), &members[i].applied, 10))
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan struct{})
		go func() { must.Do(errors.Join(l.Run(ctx), f.Close())); close(done) }()
		members[i].stop = func() { cancel(); <-done }
		members[i].Store(l)
		t.Cleanup(members[i].stop)
	}
	for i := range members {
		start(i)
	}
	for _, m := range members {
		m.catchUp(t)
	}
	return members, start
}

func (m *member) catchUp(t *testing.T) Status {
	for m.Load().Barrier(t.Context()) != nil {
		time.Sleep(10 * time.Millisecond)
	}
	return m.Load().Status()
}

func TestRejoiningFencesEveryEarlierTerm(t *testing.T) {
	t.Parallel()
	members, start := newTrio(t)
	before := members[0].catchUp(t)
	follower := int(before.Leader) % 3
	members[follower].stop()
	start(follower)
	if after := members[follower].catchUp(t); after.Term <= before.Term+2 {
		t.Errorf("it follows a leader of term %d, and may have voted in %d", after.Term, before.Term+1)
	}
}

func TestPreVoteRaisesTheTerm(t *testing.T) {
	t.Parallel()
	members, _ := newTrio(t)
	l := members[0].Load()
	term := uint64(1000)
	ask := &pb.Message{Type: pb.MsgPreVote.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: &term}
	must.Get(l.receive(t.Context(), must.Get(appendFrame(nil, ask))))
	if got := must.Get(l.fenceAndReport(t.Context(), fence{})).Term; got < term-1 {
		t.Errorf("after a pre-vote for term %d, its disk says %d", term, got)
	}
}

func TestProposalOutlivesItsLeaderAndCountsOnce(t *testing.T) {
	t.Parallel()
	members, _ := newTrio(t)
	leader := members[0].catchUp(t).Leader
	members[leader-1].stop()
	m := members[leader%3]
	l := m.Load()
	must.Do(l.Propose(t.Context(), nil)) // first sent to the dead leader

	// A copy that was sent for an earlier term, and arrives only now.
	must.Do(l.do(t.Context(), func() error { return l.raft.Propose(append([]byte{origin}, make([]byte, headerSize)...)) }))
	must.Do(l.Propose(t.Context(), nil))
	if got := m.applied.Load(); got != 2 {
		t.Errorf("two proposals were applied %d times", got)
	}
}

func TestProposalsGoOnWhileASnapshotIsEncoded(t *testing.T) {
	t.Parallel()
	members, _ := newTrio(t)
	for _, m := range members {
		m.applied.encoding.Lock()
		t.Cleanup(m.applied.encoding.Unlock)
	}
	for range 40 {
		must.Do(members[0].Load().Propose(t.Context(), nil))
	}
	if got := members[0].applied.Load(); got != 40 {
		t.Errorf("%d of 40 proposals were applied", got)
	}
}
