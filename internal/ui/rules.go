package ui

import (
	"context"
	"fmt"
	"maps"

	"tabletrail"
)

type surveyRules struct {
	// Values has each rule's, by its name.
	Values map[string]string `json:"values"`
	// Locks has what they guard, by table.
	Locks map[string]tabletrail.Locks `json:"locks"`
	// Checks are among the values too.
	Checks []tabletrail.Check `json:"checks"`
	// OnlyViews says that this laptop's author is a viewer.
	OnlyViews bool `json:"only_views"`
	// MayReview is false if curators are named, and this laptop's author is none of them.
	MayReview bool `json:"may_review"`
}

func rulesOf(ctx context.Context, state *tabletrail.State) (surveyRules, error) {
	all, err := state.Working().Rules()
	if err != nil {
		return surveyRules{}, err
	}
	shown := surveyRules{Values: map[string]string{}}
	for _, r := range all {
		shown.Values[r.Name] = r.Value
	}
	if shown.Locks, err = state.Locks(ctx); err != nil {
		return shown, err
	}
	if shown.Checks, err = state.Checks(ctx); err != nil {
		return shown, err
	}
	if shown.OnlyViews, err = state.OnlyViews(ctx); err != nil {
		return shown, err
	}
	shown.MayReview, err = state.MayReview(ctx)
	return shown, err
}

// setRules sets those that were changed in the form, all or nothing, unless the rules are no longer those that it showed.
func setRules(ctx context.Context, db *tabletrail.DB, in struct{ Values, Seen map[string]string }) (nothing, error) {
	state, err := db.State()
	if err != nil {
		return nothing{}, err
	}
	now, err := rulesOf(ctx, state)
	if err != nil {
		return nothing{}, err
	}
	if !maps.Equal(now.Values, in.Seen) {
		return nothing{}, fmt.Errorf("the rules were changed while this was open, so %w. Open it again", tabletrail.ErrStale)
	}
	return nothing{}, db.SetRules(ctx, in.Values)
}

// doubtsAbout returns the checks that each of some rows meets, unless it is committed as it is.
func doubtsAbout(ctx context.Context, state *tabletrail.State, t *tabletrail.Table, rows []*tabletrail.Row, statuses []tabletrail.RowStatus) ([][]tabletrail.Check, error) {
	met, err := state.ChecksMet(ctx, t, rows...)
	for n, status := range statuses {
		if !status.New && len(status.Changed) == 0 {
			met[n] = nil
		}
	}
	return met, err
}
