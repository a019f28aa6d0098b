package consensus

// The logs of two clusters look alike, so each disk says which cluster it is of.
//
// A disk gets a random mark when it is first opened. A node that hears from all
// the others, and finds that none has an identity yet, takes all of their marks
// for its own identity. Two disks are of one cluster if they share a mark. So
// the nodes need not agree on anything first, and any may crash at any step.
// A starting node's fence passes the identity on to those that are running.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"tabletrail/internal/host/cluster/peer"
	"tabletrail/internal/host/folder"
)

const marksFile = "CLUSTER"

var errOtherCluster = errors.New("are on the disks of different clusters: start the one that doesn't belong on an empty folder")

// marks is a disk's own mark, or those of the disks that founded its cluster.
type marks []string

func (m marks) isIdentity() bool { return len(m) > 1 }

func (m marks) shares(other marks) bool {
	return slices.ContainsFunc(m, func(mark string) bool { return slices.Contains(other, mark) })
}

func (m marks) save(f *folder.Folder) error {
	return f.Replace(marksFile, []byte(strings.Join(m, "\n")+"\n"))
}

func openMarks(f *folder.Folder) (marks, error) {
	data, err := f.ReadFile(marksFile)
	if errors.Is(err, fs.ErrNotExist) {
		own := marks{rand.Text()}
		return own, own.save(f)
	}
	return strings.Fields(string(data)), err
}

// mayBeOf reports whether the disk shares a mark with identity, or is new.
func (s logState) mayBeOf(identity marks) bool {
	isNew := !s.Marks.isIdentity() && s.End.Index <= origin
	return isNew || s.Marks.shares(identity)
}

// identify returns the identity that a starting node goes by: its own, or else
// a running node's, or else any. It is nil if no disk has one.
func identify(own logState, others map[peer.ID]logState) (identity marks) {
	if own.Marks.isIdentity() {
		return own.Marks
	}
	for _, other := range others {
		if other.Marks.isIdentity() && (identity == nil || other.Joined) {
			identity = other.Marks
		}
	}
	return identity
}

// dropStrangers removes the answers that come from another cluster's disks, and says why.
func (l *Log) dropStrangers(own logState, answers map[peer.ID]logState) (failures []error) {
	identity := identify(own, answers)
	if identity == nil {
		return nil
	}
	for id, other := range answers {
		if !own.mayBeOf(identity) || !other.mayBeOf(identity) {
			delete(answers, id)
			failures = append(failures, fmt.Errorf("nodes %d and %d %w", l.net.Self(), id, errOtherCluster))
		}
	}
	return failures
}

// found returns the identity of a cluster that has none, or nil if some disk's mark is unknown.
func (l *Log) found(own logState, others map[peer.ID]logState) marks {
	all := slices.Clone(own.Marks)
	for _, other := range others {
		all = append(all, other.Marks...)
	}
	if len(all) < l.net.Size() {
		return nil
	}
	return all
}

// adoptIdentity gives this disk its witnesses' identity, if it has none, and returns the one that it goes by.
func (l *Log) adoptIdentity(ctx context.Context, witnesses map[peer.ID]logState) (marks, error) {
	own, err := l.fenceAndReport(ctx, fence{})
	if err != nil {
		return nil, err
	}
	identity := identify(own, witnesses)
	if identity == nil {
		identity = l.found(own, witnesses)
	}
	return identity, l.do(ctx, func() error { return l.takeIdentity(identity) })
}

// takeIdentity durably gives this disk an identity, if it has none. It belongs to the loop.
func (l *Log) takeIdentity(identity marks) error {
	if l.marks.isIdentity() || !identity.isIdentity() {
		return nil
	}
	l.marks = identity
	return identity.save(l.journal.folder)
}
