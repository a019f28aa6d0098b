package ui

import (
	"bytes"
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"tabletrail"
)

// facets returns, by name, the values of a conflict row that the page filters by. It has an author for each side.
func facets(c *tabletrail.Conflict) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		more := yield("table", c.Table) && yield("column", c.Column) && yield("kind", c.Kind) && yield("source", c.Source) && yield("author", c.TheirAuthor)
		if more && c.OurAuthor != "" && c.OurAuthor != c.TheirAuthor {
			yield("author", c.OurAuthor)
		}
	}
}

// A shownClash names a conflict row as it was Seen.
type shownClash struct {
	ID   []byte
	Seen string
}

// A clashFilter picks the conflict rows that are its Parts, if they are still as they were seen. Without those, it picks
// those that have some values of the facets, and whose cards have all the words of a text.
type clashFilter struct {
	Parts  []shownClash
	Facets map[string]string
	Text   string
}

// in returns the function that picks, among the conflict rows of some tables.
func (f clashFilter) in(data *tabletrail.Snapshot) func(*tabletrail.Conflict) bool {
	if len(f.Parts) > 0 {
		return func(c *tabletrail.Conflict) bool {
			return slices.ContainsFunc(f.Parts, func(part shownClash) bool { return bytes.Equal(part.ID, c.ID) && part.Seen == digestClash(c) })
		}
	}
	words := searchWords(f.Text)
	return func(c *tabletrail.Conflict) bool {
		matched := 0
		for name, has := range facets(c) {
			if want, ok := f.Facets[name]; ok && want == has {
				matched++
			}
		}
		return matched == len(f.Facets) && (len(words) == 0 || mentions(clashOf(data, c), words))
	}
}

// textsOf returns all that a card shows.
func textsOf(c clash) []string {
	texts := []string{c.Table, c.Column, c.Kind, c.About, c.Title, c.OurAuthor, c.TheirAuthor}
	for _, part := range c.Key {
		texts = append(texts, part.Column, part.Value)
	}
	for _, line := range c.Lines {
		texts = append(texts, line.Column)
		for _, side := range line.Sides {
			if side != nil {
				texts = append(texts, *side)
			}
		}
	}
	for _, t := range slices.Concat(c.Tangle...) {
		for _, part := range slices.Concat(t.Rows...) {
			texts = append(texts, part.Value)
		}
	}
	return texts
}

// mentions reports whether a card has each of some words, which are in lower case. A word must begin one of the card's,
// and one that is short or has a digit must be all of it. After the name of one of the key's columns, it is about that
// column's value, as in "id 21" or "plot b". A longer word may then be from the row's title too.
func mentions(c clash, words []string) bool {
	all := searchWords(strings.Join(textsOf(c), " "))
	for n, word := range words {
		isWhole := utf8.RuneCountInString(word) < shortestName || strings.ContainsFunc(word, unicode.IsDigit)
		among := all
		if i := slices.IndexFunc(c.Key, func(part keyPart) bool { return n > 0 && strings.EqualFold(part.Column, words[n-1]) }); i >= 0 {
			among = searchWords(c.Key[i].Value)
			if !isWhole {
				among = append(among, searchWords(c.Title)...)
			}
		}
		if !slices.ContainsFunc(among, func(has string) bool { return has == word || !isWhole && strings.HasPrefix(has, word) }) {
			return false
		}
	}
	return true
}

// searchWords splits a text into words in lower case, without the marks around them.
func searchWords(text string) (words []string) {
	for word := range strings.FieldsSeq(strings.ToLower(text)) {
		if word = strings.Trim(word, `.,;:()<>"“”`); word != "" {
			words = append(words, word)
		}
	}
	return words
}
