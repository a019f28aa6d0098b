// Package news tells a person what curators have decided about their work, and keeps that until it has been read.
package news

import (
	"fmt"
	"slices"
	"time"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/laptop"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// News is written down in the very step in which a branch gains the commits that tell it. So a program that is closed, or
// a page that is reloaded, loses none.

// An Item is what one commit decided about one person's work. It is stored as JSON.
type Item struct {
	ID     string   `json:"id"`
	Kind   string   `json:"kind"`
	Author string   `json:"author"`
	Commit Commit   `json:"commit"`
	Count  int      `json:"count"`
	Notes  []string `json:"notes"`
	Why    string   `json:"why,omitempty"`
}

// The kinds of an Item.
const (
	Decided  = "decided"
	Accepted = "accepted"
	Rejected = "rejected"
	Reopened = "reopened"
	Departed = "departed"
	Unknown  = "unknown"
)

// A Commit is as much of one as an Item keeps.
type Commit struct {
	Hash    chunk.Hash   `json:"commit"`
	Parents []chunk.Hash `json:"parents"`
	Author  string       `json:"author"`
	Time    time.Time    `json:"date"`
	Message string       `json:"message"`
}

func commitOf(c *history.Commit) Commit {
	return Commit{Hash: c.Hash, Parents: c.Parents, Author: c.Author, Time: c.Time, Message: c.Message}
}

const (
	// newsNote names the laptop's record of its unread news.
	newsNote = "news"
	// decisionsShown is the most decisions that are spelled out at once.
	decisionsShown = 20
)

// Unread returns what this copy's author has not marked as read, oldest first.
func Unread(l *laptop.Laptop, w *repo.Work) ([]Item, error) {
	unread, err := unreadIn(w.Metadata)
	if len(unread) == 0 {
		return nil, err
	}
	self, err := l.Self(w)
	return slices.DeleteFunc(unread, func(item Item) bool { return !self.Is(item.Author) }), err
}

func unreadIn(n *repo.Metadata) (unread []Item, err error) {
	_, err = n.Recall(newsNote, &unread)
	return unread, err
}

// MarkRead drops the news with these ids, once somebody has been shown it.
func MarkRead(l *laptop.Laptop, ids ...string) error {
	if len(ids) == 0 {
		return nil
	}
	return l.Repo.ChangeMetadata(func(n *repo.Metadata) error {
		unread, err := unreadIn(n)
		if err != nil {
			return err
		}
		return n.Remember(newsNote, withoutNews(unread, ids))
	})
}

func withoutNews(news []Item, ids []string) []Item {
	return slices.DeleteFunc(news, func(item Item) bool { return slices.Contains(ids, item.ID) })
}

// Notes spells out some news: the first decisions, how many more there are, and every rejection.
func Notes(news []Item) (notes []string) {
	var last []string
	decisions := 0
	for _, item := range news {
		if item.Kind != Decided && item.Kind != Accepted {
			last = append(last, item.Notes...)
			continue
		}
		decisions += item.Count
		notes = append(notes, item.Notes[:min(len(item.Notes), decisionsShown-len(notes))]...)
	}
	if decisions > len(notes) {
		notes = append(notes, fmt.Sprintf("...and %d more decisions about your work: the table trail_resolutions holds the clashes", decisions-len(notes)))
	}
	return append(notes, last...)
}

// Keep writes down, with the work, the news in the commits that now has and was lacks. It does so for all who have
// committed on this copy, and returns the author's.
func Keep(w *repo.Work, author string, was, now *history.Commit) (own []Item) {
	var all []Item
	for _, self := range w.Metadata.People(author) {
		news := newsFor(self, w.Repo.Graph, was, now)
		if self[0] == author {
			own = news
		}
		all = append(all, news...)
	}
	if len(all) == 0 {
		return nil
	}
	w.ChangeMetadata(func(n *repo.Metadata) error {
		unread, _ := unreadIn(n) // a damaged list is begun anew
		ids := seq.Map(all, func(item Item) string { return item.ID })
		return n.Remember(newsNote, append(withoutNews(unread, ids), all...))
	})
	return own
}

// KeepReopened writes down, with the work, that an upgrade has put the edits in an open merge on a branch.
func KeepReopened(w *repo.Work, author, branch, note string) {
	item := Item{ID: branch, Kind: Reopened, Author: author, Commit: commitOf(w.Head), Notes: []string{note}}
	w.ChangeMetadata(func(n *repo.Metadata) error {
		unread, _ := unreadIn(n) // a damaged list is begun anew
		return n.Remember(newsNote, append(unread, item))
	})
}

// newsFor returns one person's news. A failure is only mentioned, since it must not keep a branch from moving.
func newsFor(self repo.Self, g *history.Graph, was, now *history.Commit) []Item {
	news, err := decisionNews(self, g, was, now)
	if err == nil {
		var clean []Item
		clean, err = cleanReviewNews(self, g, was, now)
		news = append(news, clean...)
	}
	if err == nil {
		var departed []Item
		departed, err = departureNews(self, g, was, now)
		news = append(news, departed...)
	}
	var rejected []Rejection
	if err == nil {
		rejected, err = OwnRejections(g, was, now, self)
	}
	for _, r := range rejected {
		news = append(news, Item{ID: r.Head.Hash.String(), Kind: Rejected, Commit: commitOf(r.By), Count: 1, Notes: []string{r.note()}, Why: r.Why})
	}
	if err != nil {
		news = append(news, Item{Kind: Unknown, Commit: commitOf(now), Notes: []string{fmt.Sprint("can't tell what was decided about your work: ", err)}})
	}
	for i, item := range news {
		news[i].Author = self[0]
		news[i].ID = chunk.Sum(fmt.Appendln(nil, self[0], item.Commit.Hash, item.Kind, item.ID)).Short()
	}
	return news
}

// decisionNews returns one item for each commit and kind.
func decisionNews(self repo.Self, g *history.Graph, was, now *history.Commit) (news []Item, err error) {
	for v, err := range conflict.Decisions(g, was, now, self.Is, remote.ReviewPrefix) {
		if err != nil {
			return news, err
		}
		d := decision{v}
		kind := Decided
		if d.text("kind") == record.Rule.String() && d.WithdrawnBy == nil {
			kind = Accepted
		}
		at := slices.IndexFunc(news, func(item Item) bool { return item.Commit.Hash == d.Commit.Hash && item.Kind == kind })
		if at < 0 {
			at = len(news)
			news = append(news, Item{Kind: kind, Commit: commitOf(d.Commit)})
		}
		if news[at].Count++; news[at].Count <= decisionsShown {
			news[at].Notes = append(news[at].Notes, d.note())
		}
	}
	return news, nil
}
