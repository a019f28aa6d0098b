package news

import (
	"fmt"

	"tabletrail/internal/data/history"
	"tabletrail/internal/repo"
)

// departureNews returns an item for each table in which somebody has changed rows that have left their region.
func departureNews(self repo.Self, g *history.Graph, was, now *history.Commit) (news []Item, err error) {
	commits, err := g.Ancestry(was).MissingOf(history.Tagged(history.TagDeparted), now)
	for i := 0; i < len(commits) && err == nil; i++ {
		var all []history.Departure
		all, err = commits[i].Fields.Departures()
		for n, d := range all {
			if self.Is(d.Author) {
				news = append(news, Item{ID: fmt.Sprint(n), Kind: Departed, Commit: commitOf(commits[i]), Notes: []string{departureNote(d)}})
			}
		}
	}
	return news, err
}

func departureNote(d history.Departure) string {
	rows, them := fmt.Sprintf("%d rows of %s have", d.Rows, d.Table), "them"
	switch {
	case d.Rows == 1 && d.First != "":
		rows, them = fmt.Sprintf("the row of %s with %s has", d.Table, d.First), "it"
	case d.Rows == 1:
		rows, them = "a row of "+d.Table+" has", "it"
	case d.First != "":
		rows = fmt.Sprintf("%d rows of %s, such as the one with %s, have", d.Rows, d.Table, d.First)
	}
	if d.Waits {
		return rows + " left this region, and your work in " + them + " is saved and waits for a curator of the whole survey"
	}
	return rows + " left this region, and your work has gone with " + them
}
