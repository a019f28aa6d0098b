package origin

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

// A doubtedStep is one on whose far side the file may have begun.
type doubtedStep struct {
	*step
	// opposed says that the file also has a witness against that.
	opposed bool
}

// judge returns the steps that are in doubt, the likeliest first.
func (s *search) judge(ctx context.Context) ([]doubtedStep, error) {
	steps := s.steps()
	opposed, err := s.opposed(steps)
	if err != nil {
		return nil, err
	}
	if err := s.excuseList(ctx, steps, opposed); err != nil {
		return nil, err
	}
	for _, st := range steps {
		if err := s.weighAddedRows(ctx, st, opposed[st]); err != nil {
			return nil, err
		}
	}
	laterSign := slices.ContainsFunc(steps, func(st *step) bool { return st.later && st.sign != "" })
	laterCell := slices.ContainsFunc(steps, func(st *step) bool { return st.later && st.keptCell })
	var doubted []doubtedStep
	for _, st := range steps {
		rival, err := s.isRival(st)
		if err != nil {
			return nil, err
		}
		if st.isInDoubt(laterSign, laterCell, rival && (s.base == nil || !opposed[st])) {
			doubted = append(doubted, doubtedStep{st, opposed[st]})
		}
	}
	slices.SortFunc(doubted, func(a, b doubtedStep) int {
		return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(s.order(a.step), s.order(b.step)), cmp.Compare(a.stake, b.stake))
	})
	return doubted, nil
}

// isInDoubt is told whether the file has a sign of any later step, whether it has kept a cell that one changed, and
// whether it may have begun on this step's far side without any sign.
func (st *step) isInDoubt(laterSign, laterCell, isRival bool) bool {
	if st.stake == "" {
		return st.sign != "" && laterCell // a file that began later has put that cell back
	}
	return st.sign != "" || st.later && laterSign || isRival
}

// isRival reports whether the file may have begun on the far side of a step, with no sign of that. A commit that took
// an earlier save of the file changed nothing that the file doesn't know of.
func (s *search) isRival(st *step) (bool, error) {
	if !st.rival || !st.later || st.commit == nil || len(s.file.Saves) == 0 {
		return st.rival, nil
	}
	imports, err := st.commit.Fields.Imports()
	return !slices.ContainsFunc(imports, func(i history.Import) bool { return s.file.Saves[i.ID] }), err
}

func (d doubtedStep) rank() int {
	rank := 0
	if d.sign == "" {
		rank++
	}
	if d.opposed {
		rank += 2
	}
	return rank
}

// order puts the furthest step first among those with a sign, since the file is beyond them all, and otherwise the nearest.
func (s *search) order(st *step) int64 {
	height := int64(s.height(st))
	if st.later == (st.sign == "") {
		return height
	}
	return -height
}

// weighAddedRows decides what it means that the import would delete or replace rows which a step added. Nothing is
// older than a table's first rows. To lack all that a later step added is a sign of being older than that.
func (s *search) weighAddedRows(ctx context.Context, st *step, opposed bool) error {
	if opposed {
		st.replacesAdded = ""
	}
	if st.lacksAdded+st.replacesAdded == "" {
		return nil
	}
	if st.commit != nil && s.isFirst(st.commit) {
		parent, err := s.work.Repo.Graph.Load(st.commit.Against())
		if err != nil {
			return err
		}
		before, err := At(ctx, s.work, parent, s.now.Layout)
		if err != nil || before == nil || before.Rows.IsZero() && (st.holdsAdded || !st.rival) {
			return err
		}
	}
	st.stake = cmp.Or(st.stake, st.lacksAdded, st.replacesAdded)
	if !st.holdsAdded {
		st.sign = cmp.Or(st.sign, st.lacksAdded)
	}
	return nil
}

// isFirst reports whether no lower commit is known to have written a row.
func (s *search) isFirst(c *history.Commit) bool {
	for _, other := range s.commits {
		if other.commit.Height < c.Height {
			return false
		}
	}
	return true
}

// opposed returns the steps against whose far side the file has a witness. A version that lacks a commit lacks all
// that was built on it, and one that has a commit has all its ancestors, so a witness speaks for those too.
func (s *search) opposed(steps []*step) (map[*step]bool, error) {
	g := s.work.Repo.Graph
	held := g.Ancestry()
	lacked := map[chunk.Hash]bool{}
	for _, st := range steps {
		switch {
		case !st.witness || st.export != nil:
		case st.commit != nil && st.later:
			lacked[st.commit.Hash] = true
		case st.commit != nil:
			held.Add(st.commit)
		case !st.later:
			held.Add(s.baseCommit)
		}
	}
	later, err := g.Ancestry(s.baseCommit).Missing(s.work.Head)
	if err != nil {
		return nil, err
	}
	for _, c := range later {
		if slices.ContainsFunc(c.Parents, func(parent chunk.Hash) bool { return lacked[parent] }) {
			lacked[c.Hash] = true
		}
	}
	opposed := map[*step]bool{}
	for _, st := range steps {
		switch {
		case st.commit == nil:
			opposed[st] = st.witness
		case st.later:
			opposed[st] = lacked[st.commit.Hash]
		default:
			if opposed[st], err = held.Contains(st.commit); err != nil {
				return nil, err
			}
		}
	}
	return opposed, nil
}
