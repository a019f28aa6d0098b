package merge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/definitions"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A step merges one source. It writes to merged and found, which start as copies of the Merger's editor and conflicts.
// Those two stay as they are, and so stand for ours.
type step struct {
	*Merger
	source
	// trying says that the step is a trial. It is thrown away if anything clashes, so conflicts need only be counted.
	trying bool

	// merged holds the tables, and unmerged what they were before their rows were taken in.
	merged, unmerged *table.Editor
	// mu guards found while tables are merged side by side.
	mu    sync.Mutex
	found *record.Ledger

	catalogs [3]*table.Catalog
	// deltas lead from the base to each side. Ours is nil until something needs it.
	deltas [3]*table.Delta
	plans  []*tablePlan
	// pasts are each side's commits, and births says by their stems which of those it bore, once they are needed.
	pasts  [3]moves.Past
	births [3]map[uint32]bool
	// trueCounts has the counts that were changed in the base, since both sides hold their work.
	trueCounts counts.TrueCounts
	// unmatched are the tables whose rows turned out not to be found on both sides: the base's, or ours if it lacks one.
	unmatched []table.ID
	// keepsColumns are the base's tables in which a column that one side dropped must stay, since an answer may need it.
	keepsColumns []table.ID
	// keepers has, for each of the base's tables that was given a side's new key, the other side.
	keepers map[table.ID]Side
	// duplicates has, for each of those, the rows that were left out since another has their new key.
	duplicates map[table.ID][]definitions.Duplicate
	// orphans has, by table and key, the rows that the first try left without a parent.
	orphans map[table.ID]map[string]bool
	// oursRekeyed is set if one of our tables was converted to their key, so that its constraints must be checked again.
	oursRekeyed bool
}

func (s *step) run(ctx context.Context) error {
	if err := s.takeOutTwiceHeld(ctx); err != nil {
		return err
	}
	if err := s.compare(ctx); err != nil {
		return err
	}
	if err := s.exposeCancelledCounts(ctx); err != nil {
		return err
	}
	if err := s.followNewKeys(ctx); err != nil {
		return err
	}
	return s.mergeUntilDone(ctx)
}

// mergeTables merges the definitions and then the rows, and checks the outcome.
func (s *step) mergeTables(ctx context.Context) error {
	views, err := s.plan(ctx)
	if err != nil || s.trying && s.found.Count() > s.conflicts.Count() {
		return err
	}
	if err := s.reshape(ctx, views); err != nil {
		return err
	}
	if err := s.doubtRetypedParents(ctx); err != nil {
		return err
	}
	if err := s.mergeRows(ctx); err != nil {
		return err
	}
	if err := s.clashDuplicates(); err != nil {
		return err
	}
	if err := s.checkOusted(ctx); err != nil {
		return err
	}
	if s.joining && s.conflicts.Count() > 0 { // those are unknown cells by now, on which no constraint can be checked
		return nil
	}
	if err := s.checkConstraints(ctx); err != nil {
		return err
	}
	if err := s.checkUntraced(ctx); err != nil {
		return err
	}
	if err := s.noteOrphans(); err != nil {
		return err
	}
	if err := s.checkReach(ctx); err != nil {
		return err
	}
	return s.noteDroppedColumns(ctx)
}

// compare finds their changes, and the three catalogs.
func (s *step) compare(ctx context.Context) error {
	delta, err := s.theirChanges(ctx)
	s.deltas = [3]*table.Delta{Theirs: &delta}
	s.catalogs = [3]*table.Catalog{delta.From, s.editor.Catalog(), delta.To}
	return err
}

// clash records a conflict with this source.
func (s *step) clash(c *record.Conflict) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.Source = len(s.sources)
	return s.found.Add(c)
}

// reshape gives our tables their merged layouts.
func (s *step) reshape(ctx context.Context, views []table.View) error {
	ours := s.catalogs[Ours]
	differs := func(p *tablePlan) bool { return p.Layout != p.Sides[Ours] || p.Materialize || p.Only == Theirs }
	if len(s.plans) == len(ours.Tables) && slices.Equal(views, ours.Views) && !slices.ContainsFunc(s.plans, differs) {
		return nil
	}
	tables := make([]table.Table, len(s.plans))
	for i, p := range s.plans {
		rows, err := s.startingRows(ctx, p)
		if err != nil {
			return fmt.Errorf("merging %s: %w", p.Layout.Name, err)
		}
		tables[i] = table.Table{Layout: p.Layout, Rows: rows}
	}
	data, err := s.graph.Env.Assemble(tables, views)
	if err != nil {
		return err
	}
	s.merged = data.Edit()
	return s.moveConflicts()
}

// moveConflicts restates the conflicts of earlier sources in the merged layouts. Their IDs stay.
func (s *step) moveConflicts() error {
	converters := rowops.NewConverters(s.merged.Catalog())
	for _, p := range s.plans {
		if ours := p.Sides[Ours]; ours != nil {
			converters.Use(ours, p.Converter(Ours))
		}
	}
	for old, err := range s.conflicts.All(nil) {
		if err != nil {
			return err
		}
		c, ok := old.In(converters)
		if !ok && c.Key != nil {
			return fmt.Errorf("it changes the key of %s, where %s has a conflict: merge these one at a time", c.Table.Name, c.Table.DescribeKey(c.Key))
		}
		if err := s.found.Update(c); err != nil {
			return err
		}
	}
	return nil
}

// startingRows returns the rows, in the merged layout, to which their changes are made.
func (s *step) startingRows(ctx context.Context, p *tablePlan) (tree.Tree, error) {
	switch {
	case p.Only == Theirs:
		return s.definitions().MergedRows(ctx, p.Table, Theirs)
	case p.Materialize:
		return s.definitions().Materialize(ctx, p.Table)
	default:
		return s.definitions().MergedRows(ctx, p.Table, Ours)
	}
}

// treeOf returns all of one side's rows, in its own layout.
func (s *step) treeOf(ctx context.Context, p *definitions.Table, side Side) (tree.Tree, error) {
	if p.Sides[side] == nil {
		return rowops.EmptyTree(s.graph.Env), nil
	}
	if side == Ours {
		return rowops.TreeOf(ctx, s.editor, p.Sides[Ours].Name)
	}
	data, err := s.snapshotOf(ctx, side)
	if err != nil {
		return tree.Tree{}, err
	}
	t, err := data.Table(p.Sides[side].Name)
	return t.Rows, err
}

// snapshotOf returns all of one side's tables.
func (s *step) snapshotOf(ctx context.Context, side Side) (table.Snapshot, error) {
	if side == Ours {
		return s.editor.Snapshot(ctx)
	}
	return s.version(side).Snapshot(ctx, s.graph)
}

// mergeUntilDone merges the tables, and starts again whenever that has taught the step something.
func (s *step) mergeUntilDone(ctx context.Context) error {
	for {
		merged := s.merged.Clone()
		found := s.found.Clone()
		if err := s.mergeTables(ctx); !errors.Is(err, errAgain) {
			return err
		}
		s.merged = merged
		s.found = found
		s.plans = nil
	}
}

// errAgain means that the step has noted orphans, doubts or columns to keep, and must start again.
var errAgain = errors.New("the tables must be merged again")

// planOf returns the plan of a merged table.
func (s *step) planOf(l *table.Layout) *tablePlan {
	return s.plans[slices.IndexFunc(s.plans, func(p *tablePlan) bool { return p.Layout.Name == l.Name })]
}

// commitsOf returns the commits that a side has and the base lacks, as far as they are known. In a revert they are those
// that only the base has, since what confuses rows on the way there does so on the way back. It may leave out those that
// don't pass a filter.
func (s *step) commitsOf(side Side, filter history.Filter) ([]*history.Commit, error) {
	own := s.version(side).Commit
	switch {
	case s.brought == nil && (own == nil || s.base.Commit == nil):
		return nil, nil
	case s.brought == nil:
		gained, errGained := s.graph.Ancestry(s.base.Commit).MissingOf(filter, own)
		undone, err := s.graph.Ancestry(own).MissingOf(filter, s.base.Commit)
		return history.Union(gained, undone), errors.Join(errGained, err)
	case side == Theirs:
		return s.brought, nil
	}
	return s.since.Between(filter, s.graph.Ancestry(s.bases...), s.known)
}
