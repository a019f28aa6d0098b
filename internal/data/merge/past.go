package merge

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/definitions"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// Rows are matched by their IDs. A step asks a side's commits only what rows can't tell: whether it is worth reading our
// changes, whether a row is new or has come back, and what commits from before format 5 did.

// pastOf returns the commits that a side has made since the base. The log of ours is kept from one source to the next.
func (s *step) pastOf(side Side) (moves.Past, error) {
	if s.pasts[side].Log != nil {
		return s.pasts[side], nil
	}
	past, err := s.findPast(side)
	if err == nil {
		s.pasts[side] = past
	}
	return past, err
}

func (s *step) findPast(side Side) (moves.Past, error) {
	if side == Theirs || len(s.bases) == 0 {
		commits, err := s.commitsOf(side, moves.Logged())
		if side == Theirs || err != nil {
			return moves.Past{Log: moves.NewLog(s.graph, commits...)}, err
		}
		bases, err := s.basesBehindOurs()
		return moves.Past{Log: moves.NewLog(s.graph, commits...), Partial: bases == nil}, err
	}
	base := s.graph.Ancestry(s.bases...)
	has := func(c *history.Commit) (bool, error) {
		if isOld, err := base.Contains(c); isOld || err != nil {
			return false, err
		}
		return s.known.Contains(c)
	}
	return moves.Past{Log: s.log, Has: has, Partial: s.ours.Data != nil}, s.log.Reach(s.bases[0], s.heads)
}

// logSource enters a step that is kept in the log of ours.
func (s *step) logSource() {
	s.log.Add(s.brought)
	for _, p := range s.plans {
		if p.moves != nil && s.brought != nil {
			s.log.Note(p.Layout, s.theirs.Commit, p.moves.Written())
		}
	}
}

// bore reports whether a side's work inserted the rows of a birth. Work that is not committed may have inserted any.
func (s *step) bore(side Side, birth table.Birth) (bool, error) {
	if own := s.version(side); s.brought == nil && own.Data != nil && !own.Facts.WentBack() {
		return true, nil
	}
	if bore, known := s.births[side][birth.Stem()]; known {
		return bore, nil
	}
	commits, err := s.commitsOf(side, history.Bearing(birth))
	if err != nil {
		return false, err
	}
	bore, err := s.graph.Bore(commits, birth)
	if s.births[side] == nil {
		s.births[side] = map[uint32]bool{}
	}
	s.births[side][birth.Stem()] = bore || slices.Contains(s.version(side).Facts.Stems(), birth.Stem())
	return s.births[side][birth.Stem()], err
}

func (s *step) version(side Side) Version { return [3]Version{s.base, s.ours, s.theirs}[side] }

// movesOf returns the moves and replacements that a side made in a table. A row that old commits put in doubt counts as replaced.
func (s *step) movesOf(ctx context.Context, p *definitions.Table, side Side) ([]table.KeyChange, error) {
	changes, err := s.changesOf(ctx, p, side)
	if err != nil || p.Sides[side] == nil {
		return nil, err
	}
	l, rows := cmp.Or(p.Layout, p.Sides[side]), changes.All()
	to := table.NewLenientConverter(p.Sides[side], l)
	if !to.SameKeyColumns() {
		return nil, nil
	}
	if !to.SameKeys() {
		rows = rowops.Fitting(rowops.ConvertChanges(to, rows)) // a row that has gone to any other key has ended
	}
	past, err := s.pastOf(side)
	if err != nil {
		return nil, err
	}
	list, err := table.KeyChangesIn(rows)
	if err != nil {
		return nil, err
	}
	doubted, err := past.OldChanges(ctx, l, rows)
	for _, c := range doubted {
		list = append(list, table.Replacement(c.From), table.Replacement(c.To))
	}
	return list, err
}

// Moves returns, for each table of Changes, the rows that theirs moved or replaced. Of old commits it has every move,
// so that one key may lead to several.
func (in Input) Moves(ctx context.Context, g *history.Graph, changes table.Delta) (all [][]table.KeyChange, err error) {
	past := moves.Past{Log: moves.NewLog(g, in.Brought...)}
	for _, t := range changes.Tables {
		list, err := table.KeyChangesIn(t.Rows)
		if err != nil {
			return nil, err
		}
		old, err := past.OldChanges(ctx, t.Layout(), t.Rows)
		if err != nil {
			return nil, err
		}
		all = append(all, append(list, old...))
	}
	return all, nil
}
