package history

import (
	"errors"
	"iter"
	"slices"

	"tabletrail/internal/storage/chunk"
)

// RowsIn adds up the rows that some commits change, counting a row once for each commit that changes it. It leaves out
// rows that were held back among them, work that was rejected, and commits with any of some tags. They must come newest first.
func (g *Graph) RowsIn(commits iter.Seq2[*Commit, error], without ...Tag) (int64, error) {
	rows, err := g.signedRowsIn(commits, without)
	return max(rows, 0), err
}

func (g *Graph) signedRowsIn(commits iter.Seq2[*Commit, error], without []Tag) (rows int64, err error) {
	rejected := map[chunk.Hash]bool{}
	held := map[chunk.Hash]int64{} // by the tip of the backlog
	for c, err := range commits {
		if err == nil && slices.ContainsFunc(without, c.has) {
			continue
		}
		var work []*Commit
		if err == nil {
			work, err = g.Rejected(c)
		}
		if err != nil {
			return 0, err
		}
		for _, r := range work {
			rejected[r.Hash] = true
		}
		rows -= held[c.Hash]
		switch h := c.Holding(); {
		case rejected[c.Hash]:
		case h == nil || h.Waits:
			rows += c.Rows().Total()
		case len(c.Parents) > 1: // as a merge it records none
			held[h.Tip] += int64(h.Rows - h.Definitions)
		default:
			held[h.Tip] += c.Rows().Total()
		}
	}
	return rows, nil
}

// RowsGained is RowsIn for the commits that one head has and another lacks. With an index it reads only the splits and
// rejections among those, and all of each head's commits that the index lacks.
func (g *Graph) RowsGained(before, after *Commit, without ...Tag) (int64, error) {
	had := g.Ancestry(before)
	old, errOld := had.totalRows()
	all, errAll := g.Ancestry(before, after).totalRows()
	special, err := g.withJudged(had, Tagged(append(slices.Clip(without), TagHolding, TagTurnsDown, TagVerdict)...), after)
	if err := errors.Join(errOld, errAll, err); err != nil {
		return 0, err
	}
	rows, err := g.signedRowsIn(Backward(special), without)
	for _, c := range special {
		rows -= c.Rows().Total()
	}
	return max(all-old+rows, 0), err
}

// withJudged is MissingOf, with the commits outside the set that those reject, and the tips of their backlogs.
func (g *Graph) withJudged(set *Ancestry, filter Filter, head *Commit) ([]*Commit, error) {
	judges, err := set.MissingOf(filter, head)
	var judged []*Commit
	for i := 0; i < len(judges) && err == nil; i++ {
		var work []*Commit
		if h := judges[i].Holding(); h != nil {
			work, err = g.LoadAll([]chunk.Hash{h.Tip})
		} else {
			work, err = g.Rejected(judges[i])
		}
		judged = append(judged, work...)
	}
	if err == nil {
		judges, err = appendBetween(judges, judged, set, g.Ancestry(head))
	}
	return Union(judges), err
}

// totalRows adds up the Rows of all the set's commits.
func (a *Ancestry) totalRows() (rows int64, err error) {
	g := a.walk.graph
	if err := a.readAbove(0); err != nil {
		return 0, err
	}
	indexed := g.Ancestry()
	if a.floor > 0 { // if that can't be read, all are walked
		if node, err := a.index.At(a.floor - 1); err == nil {
			last, err := g.Load(node.Hash)
			if err != nil {
				return 0, err
			}
			indexed.Add(last)
			rows = node.Total
		}
	}
	for c, err := range indexed.Outside(nil, a.heads...) {
		if err != nil {
			return 0, err
		}
		rows += c.Rows().Total()
	}
	return rows, nil
}
