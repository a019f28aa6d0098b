package repo

import (
	"iter"
	"slices"
	"strings"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// A commit's time says when its work was done. When that work landed is in the host's log, so a laptop keeps a list of
// the log's moves of shared branches. The list is a chain of chunks, newest first, and only the newest is ever rewritten.

// landingsInChunk is how many landings a chunk takes before the next is begun.
const landingsInChunk = 32

// A Landing is one move of a remote's shared branch.
type Landing struct {
	Tip
	// Time is in Unix seconds, or 0 if the log doesn't say.
	Time int64
	// Until is how late it may have been, if that is later than Time. Only Timeline sets it.
	Until int64
}

// A list also tells of work that may be later than its time, by two entries under names that no branch can have.
const (
	delayFrom = "?from"
	delayTo   = "?to"
)

// Delay returns the entries which say that the work of one time may have landed as late as another.
func Delay(from, to int64) []Landing {
	return []Landing{{Tip: Tip{Branch: delayFrom}, Time: from}, {Tip: Tip{Branch: delayTo}, Time: to}}
}

// SaidToPrecede returns those of some entries that are landings, and that are well before a Unix time even with the
// delays among them.
func SaidToPrecede(entries []Landing, at int64) (early []Landing) {
	isLate := map[int64]bool{}
	for i, l := range entries {
		if l.Branch == delayTo && l.Time >= at {
			isLate[entries[max(i-1, 0)].Time] = true
		}
	}
	for _, l := range entries {
		isFirstTold := !l.Commit.IsZero() && !strings.HasPrefix(l.Branch, Restated)
		if isFirstTold && l.Time != 0 && l.Time+LeastDelay <= at && !isLate[l.Time] {
			early = append(early, l)
		}
	}
	return early
}

// delaysIn returns how late the work of each time in a list may have landed.
func (n *Metadata) delaysIn(list chunk.Hash) (map[int64]int64, error) {
	var to int64
	until := map[int64]int64{}
	for l, err := range n.landingsIn(list, delayFrom, delayTo) {
		switch {
		case err != nil:
			return nil, err
		case l.Branch == delayTo:
			to = l.Time
		default:
			until[l.Time] = max(until[l.Time], to)
		}
	}
	return until, nil
}

// AddLandings returns the list that has more landings, given oldest first, than the one whose newest chunk is list.
func (n *Metadata) AddLandings(list chunk.Hash, more []Landing) (chunk.Hash, error) {
	if len(more) == 0 {
		return list, nil
	}
	newest, older, err := n.loadLandings(list)
	if err != nil {
		return list, err
	}
	list = older
	for part := range slices.Chunk(slices.Concat(newest, more), landingsInChunk) {
		w := wire.Writer(chunk.AppendHeader(nil, chunk.KindRecord, list))
		w.Count(len(part))
		for _, l := range part {
			w.Text(l.Branch)
			w.Hash(l.Commit)
			w.Int(l.Time)
		}
		if list, err = n.store.Put(w); err != nil {
			return list, err
		}
	}
	return list, nil
}

func (n *Metadata) loadLandings(h chunk.Hash) (landings []Landing, older chunk.Hash, err error) {
	if h.IsZero() {
		return nil, older, nil
	}
	refs, payload, err := chunk.Load(n.store, h, chunk.KindRecord)
	if err != nil {
		return nil, older, err
	}
	r := wire.NewReader(payload)
	for range r.Items(chunk.HashSize) {
		landings = append(landings, Landing{Tip: Tip{Branch: r.Text(), Commit: r.Hash()}, Time: r.Int()})
	}
	r.Require(refs.Len() == 1)
	if err := r.End("the list of when work landed"); err != nil {
		return nil, older, err
	}
	return landings, refs.At(0), nil
}

// landingsOn yields those of a remote's branch, newest first. An error ends the sequence.
func (n *Metadata) landingsOn(remote, branch string) iter.Seq2[Landing, error] {
	return n.landingsIn(n.Remotes[remote].Landings, branch)
}

// landingsIn is landingsOn for any list, and any of some names.
func (n *Metadata) landingsIn(list chunk.Hash, branches ...string) iter.Seq2[Landing, error] {
	return func(yield func(Landing, error) bool) {
		for h := list; !h.IsZero(); {
			landings, older, err := n.loadLandings(h)
			if err != nil {
				yield(Landing{}, err)
				return
			}
			for _, l := range slices.Backward(landings) {
				if slices.Contains(branches, l.Branch) && !yield(l, nil) {
					return
				}
			}
			h = older
		}
	}
}

// canReadLandings reports whether there is no damage to a remote's list.
func (n *Metadata) canReadLandings(remote string) bool {
	for _, err := range n.landingsOn(remote, "") {
		return !chunk.IsDamage(err)
	}
	return true
}
