package ui

import (
	"context"

	"tabletrail"
)

// newsOf returns what this laptop's author has not yet read of the decisions about their work. The page words those itself.
func newsOf(state *tabletrail.State) ([]tabletrail.News, error) {
	news, err := state.News()
	for i := range news {
		if news[i].Kind != tabletrail.NewsReopened {
			news[i].Notes = nil
		}
	}
	return append([]tabletrail.News{}, news...), err
}

// markRead drops the news that the person was shown, and no other.
func markRead(_ context.Context, db *tabletrail.DB, in struct{ IDs []string }) (nothing, error) {
	return nothing{}, db.MarkRead(in.IDs...)
}
