package ui

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"tabletrail"
)

// waitingWork is a branch that waits for a curator.
type waitingWork struct {
	tabletrail.Review
	DroppedColumns []droppedColumn `json:"dropped_columns"`
	// Reviewed means that this laptop has merged it, and has yet to sync.
	Reviewed bool `json:"reviewed"`
	// Authors wrote its first rows. Its last commit may be by somebody who only carried them.
	Authors []string `json:"authors"`
}

// waiting lists the work that waits for a curator, after asking the host if Fetch is set.
func waiting(ctx context.Context, db *tabletrail.DB, in struct{ Fetch bool }) ([]waitingWork, error) {
	if in.Fetch {
		if _, err := db.Fetch(ctx, ""); err != nil {
			return nil, err
		}
	}
	reviews, err := db.WaitingContext(ctx, tabletrail.ReviewOptions{})
	if err != nil {
		return nil, err
	}
	state, err := db.State()
	if err != nil {
		return nil, err
	}
	authors := map[string][]string{}
	for row, err := range state.FirstHeld(ctx, "", mostHeld) {
		if err != nil {
			return nil, err
		}
		if row.Author != "" && !slices.Contains(authors[row.Branch], row.Author) {
			authors[row.Branch] = append(authors[row.Branch], row.Author)
		}
	}
	all := make([]waitingWork, len(reviews))
	for i, r := range reviews {
		if all[i], err = describeWaiting(ctx, state, r); err != nil {
			return nil, err
		}
		all[i].Authors = authors[r.Branch]
	}
	return all, nil
}

func describeWaiting(ctx context.Context, state *tabletrail.State, r tabletrail.Review) (work waitingWork, err error) {
	r.Why = plainReasons(r.Why)
	work = waitingWork{Review: r, DroppedColumns: []droppedColumn{}}
	if work.Reviewed, err = state.HasReviewed(ctx, r); err != nil {
		return work, err
	}
	if !slices.ContainsFunc(r.Tables, func(t tabletrail.Summary) bool { return len(t.Schema) > 0 }) {
		return work, nil
	}
	shared := mainPlace(state.Remotes()) + "/" + state.Branch()
	diff, err := state.DiffFromBase(ctx, shared, r.Head)
	if err != nil {
		return work, err
	}
	data, err := state.At(ctx, shared)
	if err != nil {
		return work, err
	}
	work.DroppedColumns, err = droppedColumns(ctx, diff, data)
	return work, err
}

type reviewResult struct {
	tabletrail.MergeResult
	// Opened is false if this laptop's own commits clash with the shared branch, which comes first.
	Opened bool `json:"opened"`
}

// review opens the branches that Heads names, if they are as they were shown. It needs no host.
func review(ctx context.Context, db *tabletrail.DB, in struct {
	Heads  map[string]string
	Accept bool
}) (result reviewResult, err error) {
	o := tabletrail.ReviewOptions{Branches: slices.Sorted(maps.Keys(in.Heads)), Heads: in.Heads, Accept: in.Accept, Offline: true}
	if result.MergeResult, err = db.Review(ctx, o); err != nil {
		return result, err
	}
	state, err := db.State()
	if err != nil {
		return result, err
	}
	result.Opened = result.Conflicts == 0
	for c, err := range state.Conflicts(ctx) {
		result.Opened = err == nil && strings.Contains(c.Source, "review/")
		return result, err
	}
	return result, nil
}

// reject turns down all of a branch, if its Head is still the one that was shown.
func reject(ctx context.Context, db *tabletrail.DB, in struct{ Branch, Head, Why string }) ([]tabletrail.Rejection, error) {
	if in.Head == "" || strings.TrimSpace(in.Why) == "" {
		return nil, errors.New("say in a few words why")
	}
	rejected, err := db.Reject(ctx, tabletrail.ReviewOptions{Branches: []string{in.Branch}, Heads: map[string]string{in.Branch: in.Head}}, in.Why)
	if errors.Is(err, tabletrail.ErrFilesUnsent) { // the page's bar counts those
		err = nil
	}
	return rejected, err
}

// rejections lists those of this laptop's author's work, newest first.
func rejections(_ context.Context, state *tabletrail.State, _ nothing) ([]tabletrail.Rejection, error) {
	all, err := state.OwnRejections()
	for i := range all {
		all[i].What = plainReasons(all[i].What)
	}
	return all, err
}

// abortMerge drops the open merge, unless more has been decided or edited than the person saw.
func abortMerge(ctx context.Context, db *tabletrail.DB, in struct{ Seen string }) (nothing, error) {
	return nothing{}, db.Edit(ctx, func(e *tabletrail.Editor) error {
		if err := e.State().RequireVersion(in.Seen); err != nil {
			return err
		}
		return e.AbortMerge(ctx)
	})
}
