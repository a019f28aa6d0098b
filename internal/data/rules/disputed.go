package rules

import (
	"bytes"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// Where two decisions about a deletion meet, the rows have no known base. They clash by themselves and can't be put back, so
// most-rows does not hold them. It still holds the table's new rows, which may be the deleted ones, corrected. Its
// other changes wait with those, or else an answer against the rule would leave neither the old rows nor the new.

// BesideDisputedDeletions returns a breach that holds just those, if a member's merge among some commits may have
// deleted too many in that way. delta gives what the commits change together, and shared the tables of their branch.
func (r Rules) BesideDisputedDeletions(commits []*history.Commit, delta func() (table.Delta, error), shared func() (*table.Editor, error)) (breaches []Breach, _ error) {
	if !slices.ContainsFunc(commits, func(c *history.Commit) bool { return len(c.Parents) > 1 && !r.Trusts(c.Author) }) {
		return nil, nil
	}
	changes, err := delta()
	if err != nil {
		return nil, err
	}
	for _, t := range changes.Tables {
		b, err := r.besideDisputed(t, shared)
		if err != nil {
			return nil, err
		}
		if b.Keys != nil {
			breaches = append(breaches, b)
		}
	}
	return breaches, nil
}

// besideDisputed returns that breach for one table. It has no Keys if there is none.
func (r Rules) besideDisputed(t table.TableDelta, shared func() (*table.Editor, error)) (b Breach, _ error) {
	if !table.SameSchema(t.From, t.To) {
		return b, nil
	}
	var disputed [][]byte
	others := int64(0)
	for c, err := range t.Rows {
		switch {
		case err != nil:
			return b, err
		case c.Old != nil && !rowops.HasUnknown(c.Old):
			others++
		case c.New == nil:
			disputed = append(disputed, bytes.Clone(c.Key))
		}
	}
	if disputed == nil {
		return b, nil
	}
	there, err := countRows(shared, t.To.Name, disputed)
	if there == 0 || there+others <= r.MostRows || err != nil {
		return b, err
	}
	b = Breach{Rule: MostRows, From: t.From, To: t.To, Name: t.To.Name}
	b.Reason = fmt.Sprintf("adds rows to %s beside %s that it deletes or overwrites, and %s is %d", b.Name, rows(there+others), MostRows, r.MostRows)
	b.Keys, err = undisputedKeys(t)
	return b, err
}

// narrowToNewRows has a table's breach of MostRows, if it is among some, hold only the new rows.
func narrowToNewRows(breaches []Breach, t table.TableDelta) (err error) {
	if at := slices.IndexFunc(breaches, func(b Breach) bool { return b.Rule == MostRows && b.To == t.To && b.Keys == nil }); at >= 0 {
		breaches[at].Keys, err = undisputedKeys(t)
	}
	return err
}

// undisputedKeys returns, in order, those of a table's changes whose base is known. It returns none unless one is a new row.
func undisputedKeys(t table.TableDelta) (keys []string, _ error) {
	adds := false
	for c, err := range t.Rows {
		if err != nil {
			return nil, err
		}
		adds = adds || c.Old == nil
		if !rowops.HasUnknown(c.Old) {
			keys = append(keys, string(c.Key))
		}
	}
	if !adds {
		return nil, nil
	}
	return keys, nil
}

// countRows returns under how many of some keys a table has a row.
func countRows(tables func() (*table.Editor, error), name string, keys [][]byte) (n int64, _ error) {
	all, err := tables()
	if err != nil || all.Catalog().Table(name) == nil {
		return 0, err
	}
	rows, err := all.Table(name)
	for i := 0; i < len(keys) && err == nil; i++ {
		var cells []byte
		if cells, err = rows.Get(keys[i]); cells != nil {
			n++
		}
	}
	return n, err
}
