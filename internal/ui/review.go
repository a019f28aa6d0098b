package ui

import (
	"context"

	"tabletrail"
)

// waiting lists the work that waits for a curator, after asking the host if Fetch is set.
func waiting(ctx context.Context, db *tabletrail.DB, in struct{ Fetch bool }) ([]tabletrail.Review, error) {
	if in.Fetch {
		if _, err := db.Fetch(ctx, ""); err != nil {
			return nil, err
		}
	}
	reviews, err := db.WaitingContext(ctx, tabletrail.ReviewOptions{})
	for i := range reviews {
		reviews[i].Why = plainReasons(reviews[i].Why)
	}
	return reviews, err
}

type reviewResult struct {
	tabletrail.MergeResult
	Notes []string `json:"notes"`
}

func review(ctx context.Context, db *tabletrail.DB, in struct {
	Branches []string
	Accept   bool
}) (reviewResult, error) {
	result, err := db.Review(ctx, tabletrail.ReviewOptions{Branches: in.Branches, Accept: in.Accept})
	return reviewResult{result, result.Notes}, err
}

func reject(ctx context.Context, db *tabletrail.DB, in struct{ Branch, Why string }) ([]tabletrail.Rejection, error) {
	return db.Reject(ctx, tabletrail.ReviewOptions{Branches: []string{in.Branch}}, in.Why)
}

// rejections lists those of this laptop's author's work, newest first.
func rejections(_ context.Context, state *tabletrail.State, _ nothing) ([]tabletrail.Rejection, error) {
	return state.OwnRejections()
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
