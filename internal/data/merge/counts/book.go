package counts

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// mostListed is the size from which a commit's additions to a column are looked up, and not read whole.
const mostListed = 1000

// A Book indexes, by cell, what commits have recorded about counts. It reads each commit once, and only when a
// Comparison needs it. Comparisons that share a Book must not be used at once.
type Book struct {
	graph *history.Graph
	// numbers counts from 0 the commits that add or leave out anything, and next is the number for the next one.
	numbers map[chunk.Hash]int
	next    int
	columns []*column
	// omissions are by the place of their row or table, or by "" if they are about all tables.
	omissions map[string][]omission
	// backlogs holds what backlogOf has returned. It has each commit that was read and writes held rows again.
	backlogs map[chunk.Hash][]*history.Commit
	// unread are the commits whose omissions are not among those yet.
	unread []*history.Commit
	finder history.Finder
}

// A column holds the additions to one column, as one version of its table declares it.
type column struct {
	table    *table.Layout
	position int
	listed   map[rowName][]addition
	// keys has the keys under which those were made, where that was not the row's first.
	keys  map[rowName][]string
	large []largeAddition
	// working are the additions of uncommitted work, which know their rows only by their keys.
	working map[int]*tree.Finder
}

// A rowName is a row's first key, and one of its births.
type rowName struct {
	first string
	birth table.Birth
}

// nameIn returns the row of an entry in a commit's tree of amounts.
func nameIn(key, stored []byte) rowName {
	_, mark := splitAmount(stored)
	id := table.IDOf(key, mark)
	return rowName{id.First, id.Birth}
}

// An addition is what the commit with one number added to a cell.
type addition struct {
	by     int
	amount int64
	// sets says that the commit set the cell as well, and so tells no amount.
	sets bool
	// toInteger says that the column was no COUNTER then.
	toInteger bool
}

// additionIn reads a value of a commit's tree of amounts.
func (c *column) additionIn(stored []byte, by int) addition {
	return addition{by, amountIn(stored), isSet(stored), !isCounter(c.table, c.position)}
}

// A largeAddition is what the commit with one number added to many cells.
type largeAddition struct {
	by      int
	amounts *tree.Finder
}

// NewBook returns a book that has read nothing.
func NewBook(g *history.Graph) *Book {
	return &Book{
		graph:     g,
		numbers:   map[chunk.Hash]int{},
		omissions: map[string][]omission{},
		backlogs:  map[chunk.Hash][]*history.Commit{},
	}
}

// telling passes the commits that may bear on a count in any other way than by setting it.
func telling() history.Filter {
	return history.Reviving().Or(history.Tagged(history.TagAdded, history.TagCopied))
}

// read returns a commit's number, or -1 if it has nothing to do with counts.
func (b *Book) read(c *history.Commit) (int, error) {
	if number, ok := b.numbers[c.Hash]; ok {
		return number, nil
	}
	adds := Recorded(c.Fields)
	omits := mayOmit(c)
	if !adds && !omits {
		return -1, nil
	}
	if err := b.readBacklog(c); err != nil {
		return -1, err
	}
	catalog, err := b.graph.Catalog(c)
	if err != nil {
		return -1, err
	}
	number, err := b.readAdditions(c.Fields, catalog, (*column).enter)
	if err != nil {
		return -1, err
	}
	b.numbers[c.Hash] = number
	if omits {
		b.unread = append(b.unread, c)
	}
	return number, nil
}

// readBacklog reads the commits whose held rows c writes again, if it does.
func (b *Book) readBacklog(c *history.Commit) error {
	if !c.WaitsForReview() {
		return nil
	}
	backlog, err := b.backlogOf(c)
	if err == nil {
		_, err = b.span(backlog)
	}
	return err
}

// backlogOf returns the work that a commit of a split is about.
func (b *Book) backlogOf(split *history.Commit) (backlog []*history.Commit, err error) {
	backlog, known := b.backlogs[split.Hash]
	if !known {
		if backlog, err = b.graph.BacklogOf(split.Holding()); err == nil {
			b.backlogs[split.Hash] = backlog
		}
	}
	return backlog, err
}

// readAdditions enters the additions in some fields under a new number.
func (b *Book) readAdditions(fields history.Fields, catalog *table.Catalog, enter func(*column, int, tree.Tree) error) (number int, err error) {
	number = b.next
	b.next++
	for _, f := range fields {
		if l, i := columnOf(f, catalog); l != nil {
			if err := enter(b.column(l, i), number, b.graph.Env.Trees.Open(f.Trees[0])); err != nil {
				return number, err
			}
		}
	}
	return number, nil
}

func (b *Book) column(l *table.Layout, i int) *column {
	at := slices.IndexFunc(b.columns, func(c *column) bool { return c.position == i && table.SameSchema(c.table, l) })
	if at >= 0 {
		return b.columns[at]
	}
	c := &column{table: l, position: i, listed: map[rowName][]addition{}, keys: map[rowName][]string{}, working: map[int]*tree.Finder{}}
	b.columns = append(b.columns, c)
	return c
}

func (c *column) enter(number int, amounts tree.Tree) error {
	size, err := amounts.Count()
	if size > mostListed || err != nil {
		c.large = append(c.large, largeAddition{number, amounts.Edit().Finder()})
		return err
	}
	cursor := amounts.Cursor()
	for cursor.Next() {
		name := nameIn(cursor.Key(), cursor.Value())
		c.listed[name] = append(c.listed[name], c.additionIn(cursor.Value(), number))
		if name.first != string(cursor.Key()) && !slices.Contains(c.keys[name], string(cursor.Key())) {
			c.keys[name] = append(c.keys[name], string(cursor.Key()))
		}
	}
	return cursor.Err()
}

func (c *column) enterWorking(number int, amounts tree.Tree) error {
	c.working[number] = amounts.Edit().Finder()
	return nil
}

// addTo enters the committed additions to a row in a cell's history. A large one is looked for only under some keys.
func (c *column) addTo(past *cellHistory, names []rowName, keys [][]byte) error {
	for _, name := range names {
		past.lists = append(past.lists, c.listed[name])
	}
	for _, large := range c.large {
		for _, key := range keys {
			amount, found, err := large.amounts.Get(key)
			if err != nil {
				return err
			}
			if found && slices.Contains(names, nameIn(key, amount)) {
				past.single = append(past.single, c.additionIn(amount, large.by))
			}
		}
	}
	return nil
}
