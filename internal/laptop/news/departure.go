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
	rows, have, them := fmt.Sprintf("%d rows of %s", d.Rows, d.Table), "have", "them"
	switch {
	case d.Rows == 1 && d.First != "":
		rows, have, them = fmt.Sprintf("the row of %s with %s", d.Table, d.First), "has", "it"
	case d.Rows == 1:
		rows, have, them = "a row of "+d.Table, "has", "it"
	case d.First != "":
		rows += ", such as the one with " + d.First + ","
	}
	if d.Waits {
		return fmt.Sprintf("%s %s left this region, and your work in %s is saved and waits for a curator of the whole survey", rows, have, them)
	}
	return fmt.Sprintf("%s %s left this region, and your work has gone with %s", rows, have, them)
}
