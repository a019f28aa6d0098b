package counts

import (
	"cmp"
	"math"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/value"
)

// A span is some commits, such as those that one side of a merge has and the base lacks.
type span struct {
	book *Book
	// has says, by the book's numbers, which of them add or leave out anything. None is below least.
	has   []bool
	least int
}

func (b *Book) newSpan() span { return span{book: b, least: math.MaxInt} }

// span reads some commits.
func (b *Book) span(commits []*history.Commit) (span, error) {
	s := b.newSpan()
	for _, c := range commits {
		number, err := b.read(c)
		if err != nil {
			return s, err
		}
		s.add(number)
	}
	return s, nil
}

// add takes in the commit with a number, unless that is -1.
func (s *span) add(number int) {
	if number < 0 {
		return
	}
	if number >= len(s.has) {
		s.has = append(s.has, make([]bool, s.book.next-len(s.has))...)
	}
	s.has[number] = true
	s.least = min(s.least, number)
}

// contains reports whether the span has a commit that adds or leaves out anything.
func (s span) contains(c *history.Commit) bool {
	number, ok := s.book.numbers[c.Hash]
	return ok && number < len(s.has) && s.has[number]
}

// A cellHistory is what the book knows of one cell, in any span.
type cellHistory struct {
	// lists are additions that are each in order of number, and single has those in no order.
	lists     [][]addition
	single    []addition
	omissions []omission
}

// omissionsIn returns the omissions that a span's commits made, newest first.
func (s span) omissionsIn(cell cellHistory) []omission {
	if len(cell.omissions) == 0 {
		return nil
	}
	own := slices.DeleteFunc(slices.Clone(cell.omissions), func(o omission) bool { return !s.contains(o.by) })
	slices.SortStableFunc(own, func(a, b omission) int {
		return cmp.Or(cmp.Compare(b.by.Height, a.by.Height), cmp.Compare(b.turn, a.turn))
	})
	return own
}

// A tally is what stands of some commits' additions to a cell.
type tally struct {
	sum int64
	// some says that any stands, and sets that one of those commits set the cell as well.
	some, sets bool
	// toInteger says that one of them was made to an INTEGER. It may have been a correction, so it is never added up unasked.
	toInteger bool
	// subtracts says that one of those commits took something off.
	subtracts bool
	// omissions are those of the commits' own that stand.
	omissions []omission
}

func (t *tally) add(other tally) {
	t.sum += other.sum
	t.some = t.some || other.some
	t.sets = t.sets || other.sets
	t.toInteger = t.toInteger || other.toInteger
	t.subtracts = t.subtracts || other.subtracts
}

// explains reports whether the additions are all that has led from one value to another.
func (t *tally) explains(was, now value.Value) bool { return !t.sets && differsBy(was, now, t.sum) }

// added returns the tally of a span's additions to a cell.
func (s span) added(cell cellHistory) (total tally, err error) {
	omissions := s.omissionsIn(cell)
	if len(omissions) > 0 {
		s.has = slices.Clone(s.has) // from here on it has only what stands
	}
	overruled := map[*history.Commit]bool{}
	for _, o := range omissions {
		if overruled[o.by] || !s.contains(o.by) {
			continue
		}
		again, err := s.leaveOut(o, cell, total.omissions)
		if err != nil {
			return tally{}, err
		}
		overruled[o.by] = o.final
		total.add(again)
		total.omissions = append(total.omissions, o)
	}
	for _, list := range cell.lists {
		first, _ := slices.BinarySearchFunc(list, s.least, func(a addition, number int) int { return cmp.Compare(a.by, number) })
		s.addUp(&total, list[first:])
	}
	s.addUp(&total, cell.single)
	return total, nil
}

// addUp adds to a tally those of a list that the span has.
func (s span) addUp(total *tally, list []addition) {
	for _, a := range list {
		if a.by < len(s.has) && s.has[a.by] {
			total.add(tally{sum: a.amount, some: true, sets: a.sets, toInteger: a.toInteger, subtracts: a.amount < 0})
		}
	}
}

// hasAddition reports whether one of a span's commits added just so much to a cell, whether or not that stands.
func (s span) hasAddition(cell cellHistory, amount int64) bool {
	isIt := func(a addition) bool { return a.amount == amount && a.by < len(s.has) && s.has[a.by] }
	hasIt := func(list []addition) bool { return slices.ContainsFunc(list, isIt) }
	return hasIt(cell.single) || slices.ContainsFunc(cell.lists, hasIt)
}

// leaveOut takes from the span the commits that an omission leaves out. If its commit writes held rows again, it returns what
// that adds to the cell: just what the held work had added, but for the commits that later omissions revert.
func (s span) leaveOut(o omission, cell cellHistory, later []omission) (again tally, err error) {
	left, err := o.left()
	if err != nil {
		return tally{}, err
	}
	// Rows that were held and written again in one span are as if they had never been held.
	writesAgain := o.by.WaitsForReview() && !s.contains(left[0])
	for _, c := range left {
		if s.contains(c) {
			s.has[s.book.numbers[c.Hash]] = false
		}
	}
	if !writesAgain {
		return tally{}, nil
	}
	held, err := s.book.span(slices.DeleteFunc(slices.Clone(s.book.backlogs[o.by.Hash]), func(c *history.Commit) bool {
		return slices.ContainsFunc(later, func(revert omission) bool { return revert.by.Reverted() == c.Hash })
	}))
	if err != nil {
		return tally{}, err
	}
	return held.added(cell)
}
