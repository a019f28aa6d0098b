package counts

import (
	"cmp"
	"math"
	"slices"

	"tabletrail/internal/data/history"
)

// A span is some commits, such as those that one side of a merge has and the base lacks.
type span struct {
	book *Book
	// has says, by the book's numbers, which of them add or leave out anything.
	has map[int]bool
}

// span reads some commits.
func (b *Book) span(commits []*history.Commit) (span, error) {
	s := span{b, map[int]bool{}}
	for _, c := range commits {
		number, err := b.read(c)
		if err != nil {
			return s, err
		}
		if number >= 0 {
			s.has[number] = true
		}
	}
	return s, nil
}

// contains reports whether the span has a commit that adds or leaves out anything.
func (s span) contains(c *history.Commit) bool {
	number, ok := s.book.numbers[c.Hash]
	return ok && s.has[number]
}

// A cellHistory is what the book knows of one cell, in any span.
type cellHistory struct {
	additions []addition
	omissions []omission
}

// omissionsIn returns the omissions that a span's commits made, newest first. Those of an open merge are among them.
func (s span) omissionsIn(cell cellHistory) []omission {
	height := func(o omission) uint64 {
		if o.by == nil {
			return math.MaxUint64
		}
		return o.by.Height
	}
	own := slices.DeleteFunc(slices.Clone(cell.omissions), func(o omission) bool { return o.by != nil && !s.contains(o.by) })
	slices.SortStableFunc(own, func(a, b omission) int { return cmp.Or(cmp.Compare(height(b), height(a)), cmp.Compare(b.turn, a.turn)) })
	return own
}

// added returns the sum of a span's additions to a cell that stand, and reports whether there are any.
func (s span) added(cell cellHistory) (sum int64, some bool, err error) {
	out := map[int]bool{}
	overruled := map[*history.Commit]bool{}
	for _, o := range s.omissionsIn(cell) {
		if overruled[o.by] || o.by != nil && out[s.book.numbers[o.by.Hash]] {
			continue
		}
		again, adds, err := s.leaveOut(o, cell, out)
		if err != nil {
			return 0, false, err
		}
		overruled[o.by] = o.final
		sum += again
		some = some || adds
	}
	for _, a := range cell.additions {
		if s.has[a.by] && !out[a.by] {
			sum += a.amount
			some = true
		}
	}
	return sum, some, nil
}

// leaveOut puts in out the commits that an omission leaves out. If its commit writes held rows again, it returns what
// that adds to the cell: just what the held work had added.
func (s span) leaveOut(o omission, cell cellHistory, out map[int]bool) (again int64, adds bool, err error) {
	left, err := o.left()
	if err != nil {
		return 0, false, err
	}
	// Rows that were held and written again in one span are as if they had never been held.
	writesAgain := o.backlog != nil && (!s.contains(left[0]) || out[s.book.numbers[left[0].Hash]])
	for _, c := range left {
		if number, ok := s.book.numbers[c.Hash]; ok {
			out[number] = true
		}
	}
	if !writesAgain {
		return 0, false, nil
	}
	backlog, err := o.backlog()
	if err != nil {
		return 0, false, err
	}
	held, err := s.book.span(backlog)
	if err != nil {
		return 0, false, err
	}
	cell.omissions = slices.DeleteFunc(slices.Clone(cell.omissions), func(o omission) bool { return o.by == nil })
	return held.added(cell)
}
