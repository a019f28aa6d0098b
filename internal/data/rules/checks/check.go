// Package checks finds the rows that a survey's curators have asked to see before they land.
//
// A [Check] is a condition over one row and some cells that are looked up from it by keys. It may do only what a CHECK
// constraint may, so every machine decides alike, and it never reads a whole table.
//
//  1. A check's text (check.go) is bound to one catalog (bind.go), which gives a [Test] (test.go).
//  2. [Doubts] runs the tests on the rows that differ between two versions of the tables (doubts.go).
//
// An old row is doubted only if a cell of its own has changed what the check reads. So an acceptance lasts, and none is stored.
package checks

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"tabletrail/internal/data/sqltext"
)

// The most bytes of a check's condition, and of its reason.
const (
	LongestCondition = 4000
	LongestWhy       = 500
)

// A Check doubts the rows of a table that make a condition true, or make it fail.
type Check struct {
	Name, Table, Condition string
	// Why is for the row's author and the curator. It is one line, and may be empty.
	Why string
}

var namePattern = regexp.MustCompile(`^[\p{Ll}\p{Lo}\p{M}\p{N}_-]{1,64}$`)

// Parse reads a check from its name, and from what Text gives.
func Parse(name, text string) (Check, error) {
	if !namePattern.MatchString(name) {
		return Check{}, fmt.Errorf("a check's name is up to 64 small letters, digits, hyphens and underscores, and not %.80q", name)
	}
	tokens := sqltext.Tokens(text)
	r := sqltext.NewReader(text, tokens)
	c := Check{Name: name, Table: r.Name()}
	r.Expect("WHERE")
	c.Condition = r.Until(";")
	r.Accept(";")
	if err := r.End(); err != nil {
		return c, fmt.Errorf("a check is TABLE WHERE CONDITION, and not %.80q: %w", text, err)
	}
	if comment, found := strings.CutPrefix(strings.TrimSpace(text[r.Taken():]), "--"); found {
		c.Why = strings.Join(strings.Fields(comment), " ")
	}
	if len(c.Condition) > LongestCondition || len(c.Why) > LongestWhy {
		return c, fmt.Errorf("a check's condition may have %d bytes, and its reason %d", LongestCondition, LongestWhy)
	}
	return c, nil
}

// New returns the check of some rows, which are given as TABLE WHERE CONDITION. Without a reason, any comment after them is one.
func New(name, rows, why string) (Check, error) {
	if strings.TrimSpace(rows) == "" {
		return Check{}, errors.New("a check needs its rows, as TABLE WHERE CONDITION")
	}
	c, err := Parse(name, rows)
	if err != nil {
		return c, err
	}
	c.Why = cmp.Or(strings.Join(strings.Fields(why), " "), c.Why)
	return Parse(name, c.Text())
}

// Rows returns TABLE WHERE CONDITION.
func (c Check) Rows() string { return sqltext.QuoteIfNeeded(c.Table) + " WHERE " + c.Condition }

// Text returns the check as it is stored: its rows, and then its reason as an SQL comment.
func (c Check) Text() string {
	if c.Why == "" {
		return c.Rows()
	}
	return c.Rows() + " -- " + c.Why
}
