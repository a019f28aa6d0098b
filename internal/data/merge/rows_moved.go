package merge

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// mergeMoves hands the rows that can't be merged by key to package moves.
func (s *step) mergeMoves(ctx context.Context, mergers []*rowMerger) (err error) {
	in := moves.Input{Graph: s.graph, Merged: s.merged, Commits: s.commitsOf, Past: s.pastOf, Bore: s.bore, Clash: s.clash, Trying: s.trying}
	in.KnowsBirths = s.knowsBirths()
	in.Undoes = s.undoes()
	for _, p := range s.plans {
		if p.moves, err = s.movesTable(ctx, p); err != nil {
			return err
		}
		in.Tables = append(in.Tables, p.moves)
	}
	for _, r := range mergers {
		r.describe(ctx, r.plan.moves)
	}
	err = moves.Merge(ctx, in)
	if unmatched, ok := errors.AsType[*moves.UnmatchedError](err); ok {
		return s.giveUpOn(s.planOf(unmatched.Table.Layout))
	}
	return err
}

// noteOrphans has the step start again if it left rows without a parent. An answer for those may bring back rows, or
// give them other parents, whose keys have passed to others. Such rows must be part of a tangle instead. A trial starts
// again too, since it must agree with the merge on whether anything clashes.
func (s *step) noteOrphans() error {
	if s.orphans != nil || s.found.BrokenConstraints() == s.conflicts.BrokenConstraints() {
		return nil
	}
	s.orphans = map[table.ID]map[string]bool{}
	for c, err := range s.found.All(nil) {
		if err != nil {
			return err
		}
		if c.Kind != record.ForeignKey || c.Source != len(s.sources) {
			continue
		}
		if s.orphans[c.Table.ID] == nil {
			s.orphans[c.Table.ID] = map[string]bool{}
		}
		s.orphans[c.Table.ID][string(c.Key)] = true
	}
	if len(s.orphans) > 0 {
		return errAgain
	}
	return nil
}

// movesTable describes a table to package moves. One that is taken whole from a side is all new rows of that side,
// unless the other side merely left it alone.
func (s *step) movesTable(ctx context.Context, p *tablePlan) (t *moves.Table, err error) {
	t = &moves.Table{Layout: p.Layout, New: p.Sides[Base] == nil, Unmatched: p.Unmatched, Orphans: s.orphans[p.Layout.ID]}
	for i, c := range p.Columns {
		if c.Sides[Base] == nil {
			t.Gained = append(t.Gained, i)
		}
	}
	t.Ours = func(key []byte) ([]byte, error) {
		rows, err := s.unmerged.Table(p.Layout.Name)
		if err != nil || p.Only == Theirs {
			return nil, err
		}
		return rows.Get(key)
	}
	t.Write = func(key, cells []byte) error {
		rows, err := s.merged.Table(p.Layout.Name)
		if err != nil {
			return err
		}
		p.rewritten = true
		return rows.Carry(key, cells)
	}
	t.Changes = func(side Side) (tree.Changes, error) {
		switch {
		case p.Only == side.Other():
			return nil, nil
		case p.hasBase():
			return s.changesIfAny(ctx, p, side)
		}
		rows, err := rowops.TreeOf(ctx, s.unmerged, p.Layout.Name)
		return tree.Diff(rowops.EmptyTree(s.graph.Env), rows), err
	}
	for _, side := range [...]Side{Ours, Theirs} {
		if p.misleadsByValues(side) {
			return nil, s.giveUpOn(p)
		}
		t.Narrowed[side] = p.lacksAColumn(side)
		if t.Traced[side] = p.hasBase() && !p.Realigned(side); !t.Traced[side] {
			continue
		}
		if t.Untraced[side], err = s.isUntraced(ctx, p, side); err != nil {
			return nil, err
		}
	}
	return t, s.checkNewRows(ctx, p)
}

// misleadsByValues reports whether a side's rows would be recognised by values that may be other rows' old ones.
func (p *tablePlan) misleadsByValues(side Side) bool {
	return p.Realigned(side) && p.Sides[side].IsUntraced() && p.Sides[Base].Rekeyed != p.Sides[side].Rekeyed
}

// lacksAColumn reports whether a side has the table without one of the base's columns.
func (p *tablePlan) lacksAColumn(side Side) bool {
	return p.Sides[Base] != nil && p.Sides[side] != nil && slices.Contains(table.MatchColumns(p.Sides[side], p.Sides[Base]), -1)
}

// hasBase reports whether the table's rows can be told from the base's by their keys.
func (p *tablePlan) hasBase() bool {
	if p.Only != Ours || p.Clashes&(record.OfWhole|record.OfExistence) != 0 || slices.Contains(p.Sides[:], nil) {
		return p.Only == Base
	}
	return p.Converter(Base).SameKeyColumns()
}

// describe adds what is known only of a table that was merged row by row.
func (r *rowMerger) describe(ctx context.Context, t *moves.Table) {
	t.Sightings = r.seen
	t.Misfits = r.misfits()
	if base := r.plan.Sides[Base]; base != nil && r.twins[base.ID] != nil {
		t.Twins = map[string]bool{}
		toMerged := r.plan.Converter(Base)
		for twin := range r.twins[base.ID] {
			if key, err := rowops.ConvertKey(toMerged, []byte(twin)); err == nil {
				t.Twins[string(key)] = true
			}
		}
	}
	t.RevertedTwins = r.revertedTwins[t.ID]
	t.Forget = r.forget
	t.MergeCells = func(key []byte, row moves.Versions) ([]byte, error) { return r.mergeVersions(ctx, key, row) }
	for _, side := range [...]Side{Ours, Theirs} {
		t.Realigned[side] = r.plan.Realigned(side)
		for i, c := range r.plan.Columns {
			if c.Sides[Base] == nil && c.Sides[side] == nil && c.Merged.HasLateDefault() {
				t.Lacked[side] = append(t.Lacked[side], i)
			}
		}
	}
}

// forget drops this source's conflicts in a row.
func (r *rowMerger) forget(key []byte) error {
	for c, err := range r.found.All(record.RowPlace(r.rows.Name, key)) {
		if err == nil && c.Source == len(r.sources) {
			err = r.found.Remove(c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mergeVersions merges the cells of a row that the sides may have under different keys. The base may lack it.
func (r *rowMerger) mergeVersions(ctx context.Context, key []byte, row moves.Versions) ([]byte, error) {
	var was *table.Row
	if row[Base].Data != nil {
		was = r.reader.Was
		if err := was.Reset(row[Base].Key, row[Base].Data); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(r.ourRow.Reset(row[Ours].Key, row[Ours].Data), r.reader.Now.Reset(row[Theirs].Key, row[Theirs].Data)); err != nil {
		return nil, err
	}
	r.inserter = Base
	if err := r.mergeValues(ctx, key, was, r.reader.Now); err != nil {
		return nil, err
	}
	return r.rows.AppendCells(nil, r.values), nil
}

// undoes reports whether theirs comes before the base, as in a revert. In that of a column's drop, the base is theirs without the column.
func (s *step) undoes() bool {
	base, theirs := s.base, s.theirs
	if base.Commit == nil || theirs.Commit == nil {
		return false
	}
	return theirs.Commit.Height < base.Commit.Height || theirs.Commit.Hash == base.Commit.Hash && theirs.Data == nil && base.Data != nil
}
