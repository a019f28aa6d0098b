package history

import (
	"iter"
	"slices"

	"tabletrail/internal/storage/graphindex"

	"github.com/zeebo/xxh3"
)

// unlistedAuthor is the mark, among those of authors, of one whose name the index can't list.
const unlistedAuthor = 0

func markOfAuthor(author string) graphindex.Mark {
	if author == "" || len(author) > graphindex.LongestName {
		return markAuthor.of(unlistedAuthor)
	}
	return markAuthor.of(uint32(xxh3.HashString(author)))
}

func addAuthor(p *graphindex.Postings, position int, author string) {
	m := markOfAuthor(author)
	p.Add(position, m)
	if m != markAuthor.of(unlistedAuthor) {
		p.AddName(author)
	}
}

// LogBy is Log for the commits whose author is wanted. The caller must test those that it gets, as for any digest.
func (g *Graph) LogBy(wanted func(author string) bool, head *Commit) iter.Seq2[*Commit, error] {
	return func(yield func(*Commit, error) bool) {
		set := g.Ancestry()
		filter := authorsIn(set.index, wanted)
		w := set.walkFrom(filter, head)
		w.passes = func(c *Commit) (bool, error) { return wanted(c.Author), nil }
		w.all(yield)
	}
}

// authorsIn returns the filter for the wanted authors of an index's commits. It is empty if they can't be told.
func authorsIn(x *graphindex.Index, wanted func(string) bool) Filter {
	if x == nil {
		return nil
	}
	names, err := x.Names()
	if err != nil {
		return nil
	}
	filter := markAuthor.only(unlistedAuthor)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !wanted(name) }) {
		filter = append(filter, graphindex.Range{First: markOfAuthor(name), Last: markOfAuthor(name)})
	}
	return filter
}
