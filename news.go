package tabletrail

import (
	"fmt"
	"slices"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// News is written down in the very step in which a branch gains the commits that tell it. So a program that is closed, or
// a page that is reloaded, loses none.

// A NewsKind says what a curator did with somebody's work.
type NewsKind string

// The kinds of news.
const (
	NewsDecided  NewsKind = "decided"  // clashes were settled
	NewsAccepted NewsKind = "accepted" // work that a rule held was taken
	NewsRejected NewsKind = "rejected" // work was turned down
	NewsReopened NewsKind = "reopened" // an upgrade has put edits in an open merge on a branch
	NewsUnknown  NewsKind = "unknown"  // the commits could not be read
)

// News is what one commit decided about the work of this copy's author. It stays until MarkRead.
type News struct {
	ID   string   `json:"id"`
	Kind NewsKind `json:"kind"`
	// Author is whose work it is about. Several people may share one copy.
	Author string `json:"author"`
	// Commit decided it, and its author is the curator.
	Commit Commit `json:"commit"`
	// Count is the number of decisions, and Notes spell out the first of them. Why is the reason for a rejection.
	Count int      `json:"count"`
	Notes []string `json:"notes"`
	Why   string   `json:"why,omitempty"`
}

const (
	// newsNote names the laptop's record of its unread news.
	newsNote = "news"
	// decisionsShown is the most decisions that are spelled out at once.
	decisionsShown = 20
)

// News returns what this copy's author has not marked as read, oldest first.
func (s *State) News() ([]News, error) {
	unread, err := unreadIn(s.work.Metadata)
	if len(unread) == 0 {
		return nil, err
	}
	self, err := s.self()
	return slices.DeleteFunc(unread, func(item News) bool { return !self.Is(item.Author) }), err
}

func unreadIn(n *repo.Metadata) (unread []News, err error) {
	_, err = n.Recall(newsNote, &unread)
	return unread, err
}

// MarkRead drops the news with these ids, once somebody has been shown it.
func (db *DB) MarkRead(ids ...string) error {
	if len(ids) == 0 {
		return nil
	}
	return db.repo.ChangeMetadata(func(n *repo.Metadata) error {
		unread, err := unreadIn(n)
		if err != nil {
			return err
		}
		return n.Remember(newsNote, withoutNews(unread, ids))
	})
}

func withoutNews(news []News, ids []string) []News {
	return slices.DeleteFunc(news, func(item News) bool { return slices.Contains(ids, item.ID) })
}

// NotesOf spells out some news: the first decisions, how many more there are, and every rejection.
func NotesOf(news []News) (notes []string) {
	var last []string
	decisions := 0
	for _, item := range news {
		if item.Kind != NewsDecided && item.Kind != NewsAccepted {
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

// DecisionsIn returns how many decisions some news tells of.
func DecisionsIn(news []News) (decisions int) {
	for _, item := range news {
		decisions += item.Count
	}
	return decisions
}

// keepNews writes down, with the work, the news in the commits that now has and was lacks. It does so for all who have
// committed on this copy, and returns the author's.
func keepNews(w *repo.Work, author string, was, now *history.Commit) (own []News) {
	var all []News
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
		ids := convertAll(all, func(item News) string { return item.ID })
		return n.Remember(newsNote, append(withoutNews(unread, ids), all...))
	})
	return own
}

// newsFor returns one person's news. A failure is only mentioned, since it must not keep a branch from moving.
func newsFor(self repo.Self, g *history.Graph, was, now *history.Commit) []News {
	news, err := decisionNews(self, g, was, now)
	var rejected []Rejection
	if err == nil {
		rejected, err = ownRejections(g, was, now, self)
	}
	for _, r := range rejected {
		news = append(news, News{ID: r.Head, Kind: NewsRejected, Commit: r.Commit, Count: 1, Notes: []string{r.note()}, Why: r.Why})
	}
	if err != nil {
		news = append(news, News{Kind: NewsUnknown, Commit: commitOf(now), Notes: []string{fmt.Sprint("can't tell what was decided about your work: ", err)}})
	}
	for i, item := range news {
		news[i].Author = self[0]
		news[i].ID = chunk.Sum(fmt.Appendln(nil, self[0], item.Commit.Hash, item.Kind, item.ID)).Short()
	}
	return news
}

// decisionNews returns one item for each commit and kind.
func decisionNews(self repo.Self, g *history.Graph, was, now *history.Commit) (news []News, err error) {
	for v, err := range conflict.Decisions(g, was, now, self.Is, remote.ReviewPrefix) {
		if err != nil {
			return news, err
		}
		d := ownDecisionOf(v)
		kind := NewsDecided
		if d.Kind == record.Rule.String() {
			kind = NewsAccepted
		}
		at := slices.IndexFunc(news, func(item News) bool { return item.Commit.Hash == d.Commit.Hash && item.Kind == kind })
		if at < 0 {
			at = len(news)
			news = append(news, News{Kind: kind, Commit: d.Commit})
		}
		if news[at].Count++; news[at].Count <= decisionsShown {
			news[at].Notes = append(news[at].Notes, d.note(v.Won))
		}
	}
	return news, nil
}
