// Package ledger works out, from a graph of commits and from what people did in them, what the tables must hold, what
// must clash, and which rows may wait. It shares no code with the product, and makes no three-way merge.
//
// Each cell has a story of writes (story.go). A hold, a decision or a rejection leaves some writes out, or brings them
// back. The cell's value at a commit is that of the writes in its history which are neither left out nor overwritten.
//
// The design fixes some clashes and forbids others. Between those the product may ask or not (clash.go), and if it
// doesn't ask, the value is still fixed. merge.go holds each merge to that, split.go each hold, and rules.go each
// shared branch.
package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A Place is a cell. With no Column it is a row, or some rows that are only ever written together.
type Place struct{ Table, Row, Column string }

func (p Place) String() string { return p.Table + "/" + p.Row + "/" + p.Column }

// Compare orders places by table, row and column.
func (p Place) Compare(q Place) int {
	return cmp.Or(cmp.Compare(p.Table, q.Table), cmp.Compare(p.Row, q.Row), cmp.Compare(p.Column, q.Column))
}

// MarshalText lets a Place be a key in JSON.
func (p Place) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (p *Place) UnmarshalText(text []byte) error {
	parts := strings.Split(string(text), "/")
	if len(parts) != 3 {
		return fmt.Errorf("%q is not a table, a row and a column", text)
	}
	*p = Place{parts[0], parts[1], parts[2]}
	return nil
}

func (p Place) row() Place { return Place{Table: p.Table, Row: p.Row} }

// Values are what some tables hold. A place is missing while it is as the survey began, which for a count is 0.
type Values map[Place]string

// A Kind says how a write changes its place.
type Kind int

// The kinds of write.
const (
	Sets  Kind = iota // gives a plain cell a value, or inserts or deletes rows
	Adds              // adds to a COUNTER
	Types             // gives a COUNTER a value
)

// A Write is what one commit does to one place.
type Write struct {
	Kind Kind `json:",omitempty"`
	// Value is a decimal number for a COUNTER. No two commits set or type the same one, unless they are meant to agree.
	Value string
	// Saw is the value that its author replaced. An addition has none.
	Saw string `json:",omitempty"`
	// Deletes counts the rows that it deletes.
	Deletes int `json:",omitempty"`
	// Defines says that it makes its table.
	Defines bool `json:",omitempty"`
}

// A Commit is what the ledger must know of one. A merge lists its parents in the order in which they were merged.
type Commit struct {
	Parents []string
	Author  string
	Deed
	// Holds is set in the first commit of a split, and WritesAgain in the second.
	Holds       *Hold
	WritesAgain bool
	// Joins is set in a merge by which the product takes rows that wait into a backlog, before it judges that.
	Joins bool
	// StandsFor is set in a commit that the product merges in place of a source, without what an answer turned down.
	// The ledger takes it for that source, since the answer says what must be left out.
	StandsFor string
	// TakesAll says of such a commit that it has nothing of the source.
	TakesAll bool
}

// A Deed is what a person did in a commit. It is zero for one that the product made.
type Deed struct {
	Writes map[Place]Write `json:",omitempty"`
	// Answers settle a merge's conflict rows.
	Answers []Answer `json:",omitempty"`
	// Alters is a table to which it adds a column.
	Alters string `json:",omitempty"`
	// Curator says that a curator made it, and Reviews that it merges what waited for one.
	Curator bool `json:",omitempty"`
	Reviews bool `json:",omitempty"`
	// Pulls says that it only brings its branch up to date with a host's.
	Pulls bool `json:",omitempty"`
	// Adopts says that a member merged another branch by name. All that this brings counts as hers, even a curator's work.
	Adopts bool `json:",omitempty"`
	// OnSide says that it is a merge into a side branch, which asks about no rule and so lets nothing through.
	OnSide bool `json:",omitempty"`
	// Revokes says that a curator revokes a laptop in it.
	Revokes bool `json:",omitempty"`
	// Accepts says that it lets through all that rules hold of its later parents, and Rejects that it turns down all
	// that those bring.
	Accepts bool `json:",omitempty"`
	Rejects bool `json:",omitempty"`
}

// A Promise is one of the things that the ledger checks.
type Promise int

// The promises that a commit can break.
const (
	NoSideIsPicked Promise = iota
	OnlyClashesWait
	DecisionsStay
	RulesHold
)

// A Fault is a broken promise.
type Fault struct {
	Promise Promise
	Text    string
}

func (f Fault) Error() string { return f.Text }

// A Ledger follows one database's commits, on all its branches and hosts. It is not safe for concurrent use.
type Ledger struct {
	rules       Rules
	nodes       []*node
	byHash      map[string]*node
	stories     map[Place]*story
	rows        map[Place][]*story
	splits      []*split
	rejections  []rejection
	acceptances []acceptance
	// deletions are the stories of rows that somebody deletes.
	deletions []*story
	// laymenOnKeys are the nodes in which somebody who is no curator answered a conflict row in Keys.
	laymenOnKeys set
	// revocations are those in which a curator changed that table.
	revocations set
	// joins has, for a backlog, the commits that take rows that wait into it.
	joins    map[string][]string
	takesAll map[string]bool

	// Faults are those of the commits that have been added, and Tried counts what was checked of each promise.
	Faults []Fault
	Tried  map[Promise]int
	// Met counts the cells that merges have brought, by whether they must clash, and Asked those that had a conflict row.
	Met, Asked [Must + 1]int
}

// A node is a commit, or a merge of many after only some of its parents.
type node struct {
	hash    string
	number  int
	history set // of nodes, with itself
	stories []*story
	// author is set if it writes or merges anything, and deed if it writes.
	author string
	deed   Deed
	// adopted has the nodes that it brings, if it Adopts them.
	adopted set
}

// New returns an empty ledger for a survey that has had these rules since before its first write.
func New(rules Rules) *Ledger {
	return &Ledger{
		rules:    rules,
		byHash:   map[string]*node{},
		stories:  map[Place]*story{},
		rows:     map[Place][]*story{},
		joins:    map[string][]string{},
		takesAll: map[string]bool{},
		Tried:    map[Promise]int{},
	}
}

// Has reports whether a commit has been added.
func (l *Ledger) Has(hash string) bool { return l.byHash[hash] != nil }

// Add adds a commit after its parents, and notes its faults.
func (l *Ledger) Add(hash string, c Commit) {
	var n *node
	switch {
	case c.StandsFor != "":
		n = l.byHash[c.StandsFor]
		l.takesAll[hash] = c.TakesAll
	case c.Holds != nil:
		n = l.hold(hash, c)
	case c.WritesAgain:
		n = l.writeAgain(hash, c)
	case len(c.Parents) > 1:
		n = l.merge(hash, c)
	default:
		n = l.newNode(hash, l.history(c.Parents...))
	}
	for _, p := range slices.SortedFunc(maps.Keys(c.Writes), Place.Compare) {
		l.write(n, p, c.Deed)
	}
	if len(c.Writes) > 0 {
		n.author = c.Author
		n.deed = c.Deed
	}
	if c.Revokes {
		l.revocations = l.revocations.with(n.number)
	}
	if c.Joins {
		l.joins[c.Parents[0]] = append(l.joins[c.Parents[0]], hash)
	}
	l.byHash[hash] = n
}

func (l *Ledger) write(n *node, p Place, deed Deed) {
	w := deed.Writes[p]
	if l.stories[p] == nil {
		l.stories[p] = &story{Place: p, isCount: w.Kind != Sets, unknownBases: map[string]bool{}}
		l.rows[p.row()] = append(l.rows[p.row()], l.stories[p])
	}
	s := l.stories[p]
	if w.Deletes > 0 && !slices.Contains(l.deletions, s) {
		l.deletions = append(l.deletions, s)
	}
	before := s.at(n.history)
	if w.Kind != Adds {
		was := before.value()
		l.want(NoSideIsPicked, was == w.Saw, "%.12s replaced %q in %v, but its author saw %q", n.hash, was, p, w.Saw)
	}
	s.add(n, &event{write: &w, knew: before.in, trusted: deed.Curator})
}

// ValuesAt returns what the tables must hold at a commit.
func (l *Ledger) ValuesAt(hash string) Values {
	history := l.history(hash)
	values := Values{}
	for s := range l.touchedBy(history) {
		if v := s.at(history).value(); v != "" {
			values[s.Place] = v
		}
	}
	return values
}

// IsWritten reports whether a commit's history has a write of a place, though that may be left out.
func (l *Ledger) IsWritten(hash string, p Place) bool {
	s := l.stories[p]
	return s != nil && l.byHash[hash] != nil && !s.seenIn(l.byHash[hash].history).isEmpty()
}

// Descends reports whether a commit is head or one of its ancestors.
func (l *Ledger) Descends(head, commit string) bool {
	return l.Has(head) && l.Has(commit) && l.byHash[head].history.has(l.byHash[commit].number)
}

// Differences says where some tables differ from those that are wanted. It returns "" if they don't.
func (v Values) Differences(want Values) string {
	if maps.Equal(v, want) {
		return ""
	}
	both := maps.Clone(want)
	maps.Copy(both, v)
	var found []string
	for _, p := range slices.SortedFunc(maps.Keys(both), Place.Compare) {
		if v[p] != want[p] {
			found = append(found, fmt.Sprintf("%v is %q, not %q", p, v[p], want[p]))
		}
	}
	return strings.Join(found, "; ")
}

func (l *Ledger) newNode(hash string, before set) *node {
	n := &node{hash: hash, number: len(l.nodes), history: before.with(len(l.nodes))}
	l.nodes = append(l.nodes, n)
	return n
}

// history is the set of some commits and their ancestors. One that was never added has none.
func (l *Ledger) history(hashes ...string) (all set) {
	for _, hash := range hashes {
		if n := l.byHash[hash]; n != nil {
			all = all.or(n.history)
		}
	}
	return all
}

// touchedBy returns the stories to which some nodes add.
func (l *Ledger) touchedBy(nodes set) map[*story]bool {
	found := map[*story]bool{}
	for i := range nodes.members() {
		for _, s := range l.nodes[i].stories {
			found[s] = true
		}
	}
	return found
}

// storiesIn is touchedBy, in order.
func (l *Ledger) storiesIn(nodes set) []*story {
	return slices.SortedFunc(maps.Keys(l.touchedBy(nodes)), func(a, b *story) int { return a.Compare(b.Place) })
}

func (l *Ledger) want(p Promise, ok bool, format string, args ...any) {
	l.Tried[p]++
	if !ok {
		l.Faults = append(l.Faults, Fault{p, fmt.Sprintf(format, args...)})
	}
}
