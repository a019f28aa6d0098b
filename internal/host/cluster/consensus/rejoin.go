package consensus

// Raft trusts a node to remember its votes and the entries that it accepted.
// A node can't tell that its disk is old, so at every start it assumes so, and
// stays out of Raft until it has made up for what it may have forgotten:
//
//  1. It asks witnesses for their terms. Witnesses are enough running nodes
//     that every majority which included this node included one of them too.
//  2. It has them raise their terms to a fence, two above the highest. No node
//     stands for term T until a majority has reached T-1 (receive sees to that),
//     so this node never voted or accepted an entry in the fence's term or later.
//     Whatever it did before can now gather no new majority.
//  3. Whatever did gather one is in the longest of the witnesses' logs. It copies
//     that log, if its own ends earlier.
//
// A node that is rejoining itself may be on an old disk too, and vouches for
// nothing. With too few that are running, as after a power cut, every other
// node must be a witness. A disk of another cluster is none (see identity.go).

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/host/cluster/peer"
)

// A fence asks a node to raise its term. A fence at term 0 only asks for the node's logState.
type fence struct {
	Term     uint64 `json:"term"`
	Campaign bool   `json:"campaign"` // the fence deposes this node, so it should stand again at once
	Identity marks  `json:"identity,omitempty"`
}

// A logState is what a node's disk holds.
type logState struct {
	Term    uint64   `json:"term"`
	End     position `json:"end"`
	Joined  bool     `json:"joined"`
	Leading bool     `json:"leading"`
	Marks   marks    `json:"marks"`
}

func (l *Log) rejoin(ctx context.Context) {
	for nextWarning := time.Now().Add(patience); ; {
		err := l.tryRejoin(ctx)
		if err == nil || !async.Pause(ctx, 2*tick) {
			return
		}
		if time.Now().After(nextWarning) {
			slog.Warn("waiting to join the cluster", "node", l.net.Self(), "err", err)
			nextWarning = time.Now().Add(10 * patience)
		}
	}
}

func (l *Log) tryRejoin(ctx context.Context) error {
	fences := map[peer.ID]fence{}
	for id := range l.outbox {
		fences[id] = fence{}
	}
	witnesses, err := l.ask(ctx, fences)
	if err != nil {
		return err
	}
	identity, err := l.adoptIdentity(ctx, witnesses)
	if err != nil {
		return err
	}
	var term uint64
	for _, w := range witnesses {
		term = max(term, w.Term+2)
	}
	clear(fences)
	for id, w := range witnesses {
		fences[id] = fence{Term: term, Campaign: w.Leading, Identity: identity}
	}
	if witnesses, err = l.ask(ctx, fences); err != nil {
		return err
	}
	var source peer.ID
	for id, w := range witnesses {
		if w.End.after(witnesses[source].End) {
			source = id
		}
	}
	own, err := l.fenceAndReport(ctx, fence{Term: term})
	if err == nil && witnesses[source].End.after(own.End) {
		err = l.copyLog(ctx, source, witnesses[source].End)
	}
	if err != nil {
		return err
	}
	return l.do(ctx, l.startRaft)
}

// ask sends each node its fence, and fails unless enough of them answer. It
// waits for all that are alive, since more witnesses cover more old disks.
func (l *Log) ask(ctx context.Context, fences map[peer.ID]fence) (map[peer.ID]logState, error) {
	var (
		group    sync.WaitGroup
		mu       sync.Mutex
		answers  = map[peer.ID]logState{}
		failures []error
	)
	own, err := l.fenceAndReport(ctx, fence{})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for id, f := range fences {
		group.Go(func() {
			t, err := l.sendFence(ctx, id, f)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, err)
				return
			}
			answers[id] = t
		})
	}
	group.Wait()
	failures = append(failures, l.dropStrangers(own, answers)...)
	running := 0
	for _, answer := range answers {
		if answer.Joined {
			running++
		}
	}
	if need := l.net.Size() - l.net.Majority() + 1; running < need && len(answers) < len(l.outbox) {
		return nil, fmt.Errorf("it needs to hear from every other node, or from %d that have caught up: %w", need, errors.Join(failures...))
	}
	return answers, nil
}

func (l *Log) sendFence(ctx context.Context, to peer.ID, f fence) (t logState, err error) {
	data, err := json.Marshal(f)
	if err != nil {
		return t, err
	}
	if data, err = l.net.Call(ctx, to, "/fence", data); err != nil {
		return t, err
	}
	err = json.Unmarshal(data, &t)
	return t, err
}

func (l *Log) answerFence(ctx context.Context, request []byte) ([]byte, error) {
	var f fence
	if err := json.Unmarshal(request, &f); err != nil {
		return nil, err
	}
	t, err := l.fenceAndReport(ctx, f)
	if err != nil {
		return nil, err
	}
	return json.Marshal(t)
}

// fenceAndReport durably raises this node's term to the fence, then describes its log.
func (l *Log) fenceAndReport(ctx context.Context, f fence) (logState, error) {
	t := new(logState)
	err := l.do(ctx, func() (err error) {
		if l.marks.shares(f.Identity) {
			if err := l.takeIdentity(f.Identity); err != nil {
				return err
			}
		}
		if l.raft != nil {
			l.raiseTerm(f.Term)
			if s := l.raft.BasicStatus(); f.Campaign && s.GetTerm() == f.Term {
				_ = l.raft.Campaign() // or a timer starts the election
			}
			err = l.flush()
		} else if record := l.journal.record(); f.Term > record.GetTerm() {
			record.Term = &f.Term
			record.Vote = nil
			err = l.journal.save(record)
		}
		*t = logState{
			Term:    l.journal.term,
			End:     l.journal.end(),
			Joined:  l.raft != nil,
			Leading: l.Status().Leader == l.net.Self(),
			Marks:   l.marks,
		}
		return err
	})
	if err != nil {
		return logState{}, err
	}
	return *t, nil
}

func (l *Log) answerImage(ctx context.Context, _ []byte) ([]byte, error) {
	frame := new([]byte)
	err := l.do(ctx, func() error {
		image, err := l.journal.image()
		if err == nil {
			*frame, err = appendFrame(nil, image)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return *frame, nil
}

// copyLog puts another node's log, which must reach end, in place of this node's.
func (l *Log) copyLog(ctx context.Context, from peer.ID, end position) error {
	frame, err := l.net.Call(ctx, from, "/image", nil)
	if err != nil {
		return err
	}
	records, err := parseFrames(frame)
	if err != nil || len(records) != 1 || records[0].Snapshot == nil {
		return fmt.Errorf("node %d sent a malformed log", from)
	}
	image := records[0]
	last := position{image.Snapshot.Metadata.GetTerm(), image.Snapshot.Metadata.GetIndex()}
	if n := len(image.Entries); n > 0 {
		last = position{image.Entries[n-1].GetTerm(), image.Entries[n-1].GetIndex()}
	}
	if end.after(last) {
		return fmt.Errorf("the log of node %d changed", from)
	}
	slog.Info("copied the log", "node", l.net.Self(), "from", from, "index", last.Index)
	return l.do(ctx, func() error {
		image.Vote = nil
		if image.GetTerm() <= l.journal.term {
			image.Term = new(l.journal.term)
			image.Vote = new(l.journal.vote)
		}
		return l.journal.save(image)
	})
}
