package ui

import (
	"context"
	"strings"
	"sync"

	"tabletrail"
)

const (
	// mostCaptions is the most rows of a parent that are read to learn which titles have a word. A word that more rows
	// have is common, so that the search soon fills its page.
	mostCaptions = 50_000
	// keptCaptions is how many such lists are kept, for the calls that go on with a search.
	keptCaptions = 16
)

// A caption gives the title that the grid shows beside a parent's key.
type caption = func(tabletrail.Value) (string, error)

// A captionCache lets a search find the titles that are shown beside a row's cells, which the row doesn't hold.
type captionCache struct {
	mu sync.Mutex
	// known has, by key, the titles of one parent that have a word of one text. A nil map stands for too many.
	known map[string]map[string]string
}

// of returns a search's captions. Its first call looks each row's parents up, since that mostly fills the page at
// once. One that has to read on first searches the parents, which are far fewer, and passes over those without a match.
func (c *captionCache) of(ctx context.Context, data *tabletrail.Snapshot, p parents, search tabletrail.Search) (map[int]caption, error) {
	captions := map[int]caption{}
	if strings.TrimSpace(search.Text) == "" {
		return captions, nil
	}
	for i, parent := range p {
		captions[i] = parent.byKey
		if search.From == nil && search.Sort == "" {
			continue
		}
		titles, err := c.matching(ctx, data, parent, search.Text)
		switch {
		case err != nil:
			return nil, err
		case titles == nil:
		case len(titles) == 0:
			delete(captions, i)
		default:
			captions[i] = func(key tabletrail.Value) (string, error) { return titles[key.Text()], nil }
		}
	}
	return captions, nil
}

func (c *captionCache) matching(ctx context.Context, data *tabletrail.Snapshot, parent *labeler, text string) (map[string]string, error) {
	asked := digest(data.Version(), parent.Name, text)
	c.mu.Lock()
	titles, ok := c.known[asked]
	c.mu.Unlock()
	if ok {
		return titles, nil
	}
	titles, err := titlesWith(ctx, parent, strings.Fields(tabletrail.Fold(text)))
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.known == nil || len(c.known) == keptCaptions {
		c.known = map[string]map[string]string{}
	}
	c.known[asked] = titles
	return titles, nil
}

// titlesWith returns, by key, the titles that have any of some words, or nil if there may be too many.
func titlesWith(ctx context.Context, t *labeler, words []string) (map[string]string, error) {
	titles := map[string]string{}
	read := 0
	for _, word := range words {
		for row, err := range allRows(ctx, t.Table, t.search(word)) {
			read++
			if err != nil || read > mostCaptions {
				return nil, err
			}
			title, err := t.label(row)
			if err != nil {
				return nil, err
			}
			if strings.Contains(tabletrail.Fold(title), word) {
				titles[row.Values[t.Key[0]].Text()] = title
			}
		}
	}
	return titles, nil
}
