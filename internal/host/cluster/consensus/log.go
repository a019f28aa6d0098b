// Package consensus keeps a state machine equal on every node of a cluster,
// with etcd's Raft. It adds a disk, a network, linearizable reads, and a way to
// start that is safe on an empty or an old disk (see rejoin.go).
//
// One goroutine owns Raft, the journal and every change to the machine.
package consensus

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	stdlog "log"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"tabletrail/internal/host"
	"tabletrail/internal/host/cluster/peer"
	"tabletrail/internal/host/folder"
)

const (
	tick          = 50 * time.Millisecond
	electionTicks = 12 // a leader is replaced after 0.6 to 1.2 s of silence
	// patience is how long a request waits: enough for two elections.
	patience = 3 * time.Second
)

// Reasons for which a node refuses.
var (
	errRejoining  = fmt.Errorf("%w: this node is catching up", host.ErrUnavailable)
	errNoMajority = fmt.Errorf("%w: this node can't reach a majority", host.ErrUnavailable)
	errNoAnswer   = fmt.Errorf("%w: no leader answered in time", host.ErrUnavailable)
	errStopped    = fmt.Errorf("%w: this node is stopping", host.ErrUnavailable)
)

// A Machine is the replicated state. Its methods are never called concurrently.
type Machine interface {
	// Apply runs a command, deterministically. The result goes to the proposer.
	Apply(command []byte) error
	// Snapshot returns a function that encodes the whole state as it is now. That may run beside the other methods.
	Snapshot() func() ([]byte, error)
	// Restore replaces the state with a snapshot. An empty one is the first state.
	Restore(snapshot []byte) error
}

// Status is what a node believes. It may be out of date.
type Status struct {
	Joined  bool    // it has made up for whatever its disk may have lost
	Leader  peer.ID // 0 if it knows of none
	Term    uint64
	Applied uint64 // the index of the last entry that the machine has seen
}

// A Log is one node's part in the replicated log.
type Log struct {
	net     *peer.Net
	machine Machine
	outbox  map[peer.ID]chan *pb.Message
	tasks   chan func() error
	stopped chan struct{}
	status  atomic.Pointer[Status]
	run     string // tells this process's requests from every other's
	reads   reads

	// These belong to the loop.
	journal       *journal
	marks         marks
	raft          *raft.RawNode // nil until the node has rejoined
	applied       position
	compactEvery  uint64
	nextCompact   uint64
	proposals     map[string]*proposal
	lastRequestID uint64
}

// Open reads the log in f, and sets its handlers on net. The log is compacted
// every compactEvery entries, or less often if the machine is large.
func Open(f *folder.Folder, net *peer.Net, machine Machine, compactEvery uint64) (*Log, error) {
	marks, err := openMarks(f)
	if err != nil {
		return nil, err
	}
	j, err := openJournal(f, net.All())
	if err != nil {
		return nil, err
	}
	l := &Log{
		net: net, machine: machine, journal: j, marks: marks, compactEvery: compactEvery, run: rand.Text()[:16],
		outbox: map[peer.ID]chan *pb.Message{}, proposals: map[string]*proposal{},
		tasks: make(chan func() error, 1024), stopped: make(chan struct{}),
	}
	for _, id := range net.All() {
		if id != net.Self() {
			l.outbox[id] = make(chan *pb.Message, 4096)
		}
	}
	l.status.Store(&Status{})
	net.Handle("/raft", l.receive)
	net.Handle("/fence", l.answerFence)
	net.Handle("/image", l.answerImage)
	return l, nil
}

// Status returns what this node believes.
func (l *Log) Status() Status { return *l.status.Load() }

// Run takes part in the cluster until ctx ends or the disk fails.
func (l *Log) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { l.rejoin(ctx) })
	for id := range l.outbox {
		group.Go(func() { l.deliver(ctx, id) })
	}
	err := l.loop(ctx)
	close(l.stopped)
	cancel()
	group.Wait()
	return errors.Join(err, l.journal.close())
}

func (l *Log) loop(ctx context.Context) (err error) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			if l.raft != nil {
				l.raft.Tick()
			}
		case task := <-l.tasks:
			err = task()
		}
		for range len(l.tasks) { // all that is waiting shares one sync
			if err == nil {
				err = (<-l.tasks)()
			}
		}
		if err == nil {
			err = l.flush()
		}
	}
	return err
}

// post queues a task for the loop. An error from the task stops the node.
func (l *Log) post(ctx context.Context, task func() error) error {
	select {
	case l.tasks <- task:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-l.stopped:
		return errStopped
	}
}

// do is post, but waits until the task has run.
func (l *Log) do(ctx context.Context, task func() error) error {
	done := make(chan error, 1)
	err := l.post(ctx, func() error {
		err := task()
		done <- err
		return err
	})
	if err != nil {
		return err
	}
	select {
	case err := <-done:
		return err
	case <-l.stopped:
		return errStopped
	}
}

func (l *Log) startRaft() error {
	snapshot, err := l.journal.Snapshot()
	if err == nil {
		err = l.restore(snapshot)
	}
	if err != nil {
		return err
	}
	l.raft, err = raft.NewRawNode(&raft.Config{
		ID: l.net.Self(), Storage: l.journal, Applied: l.applied.Index,
		ElectionTick: electionTicks, HeartbeatTick: 1, CheckQuorum: true, PreVote: true,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 256,
		Logger: &raft.DefaultLogger{Logger: stdlog.New(io.Discard, "", 0)}, // it still panics on a broken invariant
	})
	return err
}

// flush does all the work that Raft has ready.
func (l *Log) flush() error {
	for l.raft != nil {
		l.publishStatus()
		l.sendProposals()
		l.advanceReads()
		if !l.raft.HasReady() {
			break
		}
		ready := l.raft.Ready()
		if err := l.handle(ready); err != nil {
			return err
		}
		l.raft.Advance(ready)
	}
	return nil
}

func (l *Log) handle(ready raft.Ready) error {
	record := l.journal.record()
	if state := ready.HardState; !raft.IsEmptyHardState(state) {
		record.Term = state.Term
		record.Vote = state.Vote
		record.Commit = state.Commit
	}
	record.Entries = ready.Entries
	if !raft.IsEmptySnap(ready.Snapshot) {
		record.Snapshot = ready.Snapshot
	}
	// A leader's appends promise nothing about its own disk, so they can
	// travel while it writes.
	l.send(ready.Messages, true)
	if err := l.journal.save(record); err != nil {
		return fmt.Errorf("write the log: %w", err)
	}
	l.send(ready.Messages, false)

	if record.Snapshot != nil {
		if err := l.restore(record.Snapshot); err != nil {
			return err
		}
		l.abandonProposals()
	}
	for _, entry := range ready.CommittedEntries {
		l.apply(entry)
	}
	l.reads.confirm(ready.ReadStates)
	l.startCompaction()
	return nil
}

func (l *Log) restore(snapshot *pb.Snapshot) error {
	l.applied = position{snapshot.Metadata.GetTerm(), snapshot.Metadata.GetIndex()}
	l.planCompaction(snapshot.Data)
	return l.machine.Restore(snapshot.Data)
}

// startCompaction encodes the state beside the loop, since that can take longer than an election's timeout.
func (l *Log) startCompaction() {
	if l.applied.Index < l.nextCompact {
		return
	}
	l.nextCompact = math.MaxUint64
	index, encode := l.applied.Index, l.machine.Snapshot()
	go func() {
		state, err := encode()
		_ = l.post(context.Background(), func() error { // fails only when stopping
			if err != nil {
				return err
			}
			return l.compact(index, state)
		})
	}()
}

func (l *Log) compact(index uint64, state []byte) error {
	l.planCompaction(state)
	if err := l.journal.compact(index, state, l.compactEvery); !errors.Is(err, raft.ErrSnapOutOfDate) { // the leader may have sent a later one
		return err
	}
	return nil
}

// planCompaction waits for about as many bytes of entries as the snapshot has,
// so that each entry pays a constant share.
func (l *Log) planCompaction(state []byte) {
	const entrySize = 256
	l.nextCompact = l.applied.Index + max(l.compactEvery, uint64(len(state))/entrySize)
}

func (l *Log) publishStatus() {
	basic := l.raft.BasicStatus()
	before := l.Status()
	now := Status{Joined: true, Leader: basic.Lead, Term: basic.GetTerm(), Applied: l.applied.Index}
	if now.Leader != before.Leader && now.Leader == l.net.Self() {
		slog.Info("leading", "node", now.Leader, "term", now.Term)
	}
	if now != before {
		l.status.Store(&now)
	}
}

// requestID returns a name that no other proposal or read will ever have.
func (l *Log) requestID() string {
	l.lastRequestID++
	return fmt.Sprintf("%s%016x", l.run, l.lastRequestID)
}
