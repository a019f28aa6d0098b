package age

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/split"
	"tabletrail/internal/data/table"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// syncsInRound is how many backlogs are written side by side, before they land one after another.
const syncsInRound = 100

// A grower makes the syncs. It writes them in memory, and the office keeps just their commits.
type grower struct {
	Settings
	*office
	folder Folder
	began  time.Time
	memory *memory
	graph  *history.Graph
	// heads has the shared head after each of the last Lag syncs, oldest first.
	heads []*history.Commit
	// waiting are the review branches that the next review takes.
	waiting []repo.Source
	// diaryEntry is the last commit of an earlier sync, for the curator to revert.
	diaryEntry *history.Commit
}

// A landing is one sync, or one piece of the curator's work.
type landing struct {
	sync int
	// backlog are a laptop's commits, and made those of its lander.
	backlog, made []*history.Commit
	record        format.Record
}

func newGrower(ctx context.Context, f Folder, s Settings, began time.Time) (*grower, error) {
	o, err := openOffice(ctx, f)
	if err != nil {
		return nil, err
	}
	w, err := o.repo.View()
	if err != nil {
		o.close()
		return nil, err
	}
	g := &grower{Settings: s, office: o, folder: f, began: began, memory: newMemory(o.repo.Store), heads: slices.Repeat([]*history.Commit{w.Head}, s.Lag)}
	g.graph = history.New(table.NewEnv(g.memory, o.repo.Store.TempDir, nil))
	g.graph.KeepIndexIn(o.repo.Store)
	return g, nil
}

func grow(ctx context.Context, f Folder, s Settings, began time.Time) error {
	g, err := newGrower(ctx, f, s, began)
	if err != nil {
		return err
	}
	defer g.close()
	copies := map[string]int{f.Behind(): max(0, s.Syncs-s.Lag)}
	if s.Absence > 0 {
		copies[f.Absent()] = max(0, s.Syncs-s.Absence)
	}
	for done := 0; done < s.Syncs; {
		if err := g.leaveCopies(ctx, copies, done); err != nil {
			return err
		}
		end := g.roundEnd(copies, done)
		if err := g.playRound(ctx, done, end); err != nil {
			return fmt.Errorf("syncs %d to %d: %w", done, end, err)
		}
		done = end
		if s.Progress != nil {
			s.Progress(done)
		}
	}
	return g.catchUp(ctx, g.head())
}

// leaveCopies makes those of the laptops that are to have just so many syncs.
func (g *grower) leaveCopies(ctx context.Context, copies map[string]int, done int) error {
	for dir, syncs := range copies {
		if syncs != done {
			continue
		}
		if err := g.catchUp(ctx, g.head()); err != nil {
			return err
		}
		if err := g.folder.copyLaptop(ctx, dir); err != nil {
			return err
		}
	}
	return nil
}

func (g *grower) head() *history.Commit { return g.heads[len(g.heads)-1] }

func (g *grower) timeOf(sync int) time.Time { return g.began.Add(time.Duration(sync+g.Lag) * syncTime) }

// roundEnd returns the sync before which a round ends.
func (g *grower) roundEnd(copies map[string]int, first int) int {
	end := min(first+min(syncsInRound, g.Lag), g.Syncs, (first/g.ReviewEvery+1)*g.ReviewEvery)
	for _, syncs := range copies {
		if first < syncs {
			end = min(end, syncs)
		}
	}
	return end
}

func (g *grower) playRound(ctx context.Context, first, end int) error {
	landings := make([]*landing, end-first)
	err := table.Each(ctx, len(landings), func(ctx context.Context, i int) (err error) {
		landings[i], err = g.writeBacklog(ctx, first+i, g.heads[i])
		return err
	})
	for i := 0; i < len(landings) && err == nil; i++ {
		err = g.land(ctx, landings[i])
	}
	if err == nil {
		err = g.publish(ctx, landings)
	}
	if err == nil && (end%g.ReviewEvery == 0 || end == g.Syncs) {
		err = g.curate(ctx, end)
	}
	if err != nil {
		return err
	}
	if g.diaryEntry == nil {
		g.diaryEntry = landings[0].backlog[commitsInBacklog-1]
	}
	g.memory.sweepIfFull(g.heads)
	return g.graph.Index(ctx, g.head())
}

func (g *grower) writeBacklog(ctx context.Context, sync int, head *history.Commit) (*landing, error) {
	l := &landing{sync: sync}
	data, err := g.graph.Snapshot(ctx, head)
	for commit := 0; commit < commitsInBacklog && err == nil; commit++ {
		if data, err = apply(ctx, data, g.writesOf(sync, commit)); err != nil {
			break
		}
		head, err = g.graph.Write(ctx, history.Draft{
			Parents: []*history.Commit{head},
			Data:    data,
			Author:  fmt.Sprintf("Staff %d <staff%[1]d@example.org>", sync%staff),
			Time:    g.timeOf(sync - g.Lag + (commit+1)*g.Lag/(commitsInBacklog+1)),
			Message: fmt.Sprintf("Sync %d, commit %d", sync, commit+1),
		})
		l.backlog = append(l.backlog, head)
	}
	return l, err
}

// land merges a backlog into the shared branch.
func (g *grower) land(ctx context.Context, l *landing) error {
	tip := l.backlog[commitsInBacklog-1]
	draft := g.landersDraft(tip, l.sync)
	l.record.Verdicts = []format.Verdict{{Request: g.client.NewID(), Outcome: format.Landed}}
	write := g.writeMerge
	if clashes(l.sync) {
		write = g.splitAndMerge
	}
	merged, err := write(ctx, l, draft)
	if err != nil {
		return err
	}
	g.moveTo(merged, l)
	return nil
}

func (g *grower) landersDraft(tip *history.Commit, sync int) history.Draft {
	return history.Draft{Author: tip.Author, Time: g.timeOf(sync), Message: "Merge 1 sync into main", Fields: history.Fields{history.LandedField(false)}}
}

// moveTo ends a landing with the shared branch's new head.
func (g *grower) moveTo(merged *history.Commit, l *landing) {
	l.made = append(l.made, merged)
	l.record.Moves = append([]format.Move{{Ref: repo.MainBranch, Head: merged.Hash}}, l.record.Moves...)
	g.heads = append(g.heads[1:], merged)
}

// writeMerge makes the writes of a backlog that can't clash again, in the shared branch's tables.
func (g *grower) writeMerge(ctx context.Context, l *landing, draft history.Draft) (*history.Commit, error) {
	var writes []write
	for commit := range commitsInBacklog {
		writes = append(writes, g.writesOf(l.sync, commit)...)
	}
	data, err := g.graph.Snapshot(ctx, g.head())
	if err == nil {
		draft.Data, err = apply(ctx, data, writes)
	}
	if err != nil {
		return nil, err
	}
	draft.Parents = []*history.Commit{g.head(), l.backlog[commitsInBacklog-1]}
	return g.graph.Write(ctx, draft)
}

// splitAndMerge does with a backlog what a lander does.
func (g *grower) splitAndMerge(ctx context.Context, l *landing, draft history.Draft) (*history.Commit, error) {
	m, err := merge.Start(ctx, g.graph, g.head())
	if err != nil {
		return nil, err
	}
	out, err := (&split.Splitter{Graph: g.graph}).Split(ctx, m, l.backlog[commitsInBacklog-1])
	if err != nil {
		return nil, err
	}
	if out.Lands == nil {
		return nil, fmt.Errorf("all of sync %d waits, where one row should", l.sync)
	}
	l.made = out.Made
	if out.Waits != nil {
		name := remote.ReviewBranch(nil, repo.MainBranch, []*history.Commit{out.Waits})
		l.record.Moves = []format.Move{{Ref: name, Head: out.Waits.Hash}}
		l.record.Verdicts[0] = format.Verdict{Request: g.client.NewID(), Outcome: format.InReview, Branch: name, Clashes: out.Clashes, Held: out.Rows}
		if !g.forgets(l.sync) {
			g.waiting = append(g.waiting, repo.Source{Name: name, Commit: out.Waits})
		}
	}
	if _, err := m.Add(ctx, out.Lands, ""); err != nil {
		return nil, err
	}
	return m.Commit(ctx, draft)
}

// forgets reports whether the clash of a sync is never reviewed.
func (g *grower) forgets(sync int) bool {
	all := max(1, g.Syncs/clashEvery)
	return sync/clashEvery*g.Forgotten%all < g.Forgotten
}

// publish gives the office the commits of some landings, and adds a record for each to the host's log.
func (g *grower) publish(ctx context.Context, landings []*landing) error {
	for _, l := range landings {
		if err := g.keep(g.graph, slices.Concat(l.backlog, l.made)); err != nil {
			return err
		}
	}
	err := table.Each(ctx, len(landings), func(ctx context.Context, i int) error { return g.ship(ctx, landings[i]) })
	for i := 0; i < len(landings) && err == nil; i++ {
		err = g.swap(ctx, &landings[i].record, g.timeOf(landings[i].sync))
	}
	if err != nil {
		return err
	}
	return g.join(ctx)
}
