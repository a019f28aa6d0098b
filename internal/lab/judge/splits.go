package judge

import (
	"maps"
	"slices"

	"tabletrail/internal/lab/judge/ledger"
)

// Work that clashes is split by two commits. The first lands, and takes back the work's changes to the rows that clash.
// The second makes them again, and waits for review. Package ledger says which rows those may be.

// HasSplits reports whether any work was split.
func (g *Graph) HasSplits() bool { return len(g.ledger.Splits()) > 0 }

// Held returns the rows of a work that head's history holds back, and the commit that makes them again.
func (g *Graph) Held(head, name string) (rows []ledger.Place, waiting string) {
	for _, s := range g.ledger.OpenSplits(head) {
		if slices.ContainsFunc(g.byName[name], func(w placed) bool { return g.ledger.Divides(s, w.commit) }) {
			return s.Rows, s.Second
		}
	}
	return nil, ""
}

// wasSplit reports whether a commit is part of some work that was split.
func (g *Graph) wasSplit(commit string) bool {
	return slices.ContainsFunc(g.ledger.Splits(), func(s ledger.Split) bool { return g.ledger.Divides(s, commit) })
}

// heldRowsWait checks that work is split only where it may be, and that the rows which main holds back are always on a
// branch that waits for review, and in trail_held under the name of one who wrote them.
func (j *judge) heldRowsWait() {
	for _, s := range j.ledger.Splits() {
		j.want(j.HoldsRows, "%.12s splits work that must land whole", s.First)
		isOnMain := j.has(j.Final[Main], s.First) || j.Restored != nil && j.has(j.Restored.Main, s.First) // a backup's queue lands anew
		j.want(isOnMain, "%.12s splits work, and is not on the survey's main", s.First)
	}
	j.keepsHeldRows(j.Final, "the final clone")
	for _, read := range j.reads {
		j.keepsHeldRows(read.Seen, read)
		if read.Held != nil {
			j.listsHeldRows(read)
		}
	}
}

func (j *judge) keepsHeldRows(branches map[string]string, who any) {
	for _, s := range j.ledger.OpenSplits(branches[Main]) {
		if j.IsRegion && !j.isOwnSplit(s) {
			continue
		}
		j.want(j.isInReview(branches, s.Second), "%v has no branch with the rows that %.12s holds back", who, s.First)
	}
}

// isOwnSplit reports whether a split divides one of the record's works. A region also has those of full copies' work,
// whose rows wait in the whole survey alone.
func (j *judge) isOwnSplit(s ledger.Split) bool {
	return slices.ContainsFunc(j.works, func(w placed) bool { return j.ledger.Divides(s, w.commit) })
}

func (j *judge) listsHeldRows(read *Call) {
	for _, s := range j.ledger.OpenSplits(read.Seen[Main]) {
		if j.has(read.After, s.Second) { // this laptop has reviewed it, and not yet landed that
			continue
		}
		for _, row := range s.Rows {
			if j.isDecidedOnItsBranch(read, s, row) {
				continue
			}
			listed := slices.ContainsFunc(read.Held, func(h HeldRow) bool {
				return h.Row == row && j.has(read.Seen[h.Branch], s.Second) && j.wrote(h.Author, row, read.Seen[h.Branch], j.onto[s.First]...)
			})
			j.want(listed, "after %v, trail_held lacks %v of %.12s, or has it under the name of another", read, row, s.Second)
		}
	}
}

// isDecidedOnItsBranch reports whether a held row has been reviewed, and now only that decision waits. If it kept ours,
// nothing is left to list.
func (j *judge) isDecidedOnItsBranch(read *Call, s ledger.Split, row ledger.Place) bool {
	for name, head := range read.Seen {
		if j.isInReview(map[string]string{name: head}, s.Second) && !j.ledger.Decides(head, s, row) {
			return false
		}
	}
	return true
}

// wrote reports whether a head's history has a work of this author's that writes a row, or answers a conflict in it.
// An answer doesn't count if it had landed, in the commits that the row was held against.
func (j *judge) wrote(author string, row ledger.Place, head string, landed ...string) bool {
	settled := j.histories(landed...)
	return slices.ContainsFunc(j.works, func(w placed) bool {
		if j.Commits[w.commit].Author != author || !w.in(j.history(head)) {
			return false
		}
		places := slices.Collect(maps.Keys(w.Writes))
		for _, a := range w.Answers {
			if !w.in(settled) {
				places = append(places, a.Place)
			}
		}
		return slices.ContainsFunc(places, func(p ledger.Place) bool { return p.Table == row.Table && p.Row == row.Row })
	})
}
