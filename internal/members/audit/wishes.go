package audit

import (
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
	"tabletrail/internal/storage/tree"
)

// A lander's merge can change a row in many ways: by an edit, by leaving out another commit's, or by starting from an old
// parent. So the audit compares the tables before and after, and demands that somebody who may has written each difference.

// wishes are what the commits that may change the rules and the members have written there.
type wishes struct {
	// values has the cells that were written at each place, oldest first, and binding the places that a curator wrote.
	values  map[place][][]byte
	binding []place
	// anything is set for a table that was dropped, or written whole.
	anything [len(rules.Charter{})]bool
}

type place struct {
	table int
	key   string
}

func (w *wishes) add(g *history.Graph, charter rules.Charter, c *history.Commit, binding bool) error {
	for i, t := range charter {
		edits, byRow, err := g.StoredEdits(c, t.Layout)
		dropped := false
		if err == nil {
			dropped, err = drops(g, c, t.Layout.Name)
		}
		if err == nil && byRow {
			err = w.addEdits(i, edits, binding)
		}
		if err != nil {
			return err
		}
		w.anything[i] = w.anything[i] || binding && (dropped || !byRow)
	}
	return nil
}

func (w *wishes) addEdits(table int, edits tree.Changes, binding bool) error {
	for edit, err := range edits {
		if err != nil {
			return err
		}
		if w.values == nil {
			w.values = map[place][][]byte{}
		}
		at := place{table, string(edit.Key)}
		w.values[at] = append(w.values[at], slices.Clone(edit.New))
		if binding {
			w.binding = append(w.binding, at)
		}
	}
	return nil
}

// drops reports whether a commit lacks a table that its only parent has.
func drops(g *history.Graph, c *history.Commit, name string) (bool, error) {
	catalog, err := g.Catalog(c)
	if len(c.Parents) != 1 || err != nil || catalog.Table(name) != nil {
		return false, err
	}
	parent, err := g.Load(c.Parents[0])
	if err == nil {
		catalog, err = g.Catalog(parent)
	}
	return err == nil && catalog.Table(name) != nil, err
}

func (w *wishes) has(at place, cells []byte) bool {
	return w.anything[at.table] || slices.ContainsFunc(w.values[at], func(wished []byte) bool { return tree.SameValue(wished, cells) })
}

// wrongRows returns, as they should be, the rows that the move changed unasked, or left otherwise than a curator wrote them.
func (h *hearing) wrongRows() (wrong []Row, err error) {
	if !slices.ContainsFunc(h.Commits, mayLeaveOut) {
		if wrong, err = h.unfulfilled(); err != nil {
			return nil, err
		}
	}
	doubted := rowsOf(h.Findings)
	for i := range h.after {
		for change, err := range tree.Diff(h.rows[i], h.after[i]) {
			if err != nil {
				return nil, err
			}
			row := Row{Table: i, Key: slices.Clone(change.Key), Cells: slices.Clone(change.Old)}
			if !h.isAskedFor(row, change.New) && !slices.ContainsFunc(doubted, row.isAt) && !slices.ContainsFunc(wrong, row.isAt) {
				wrong = append(wrong, row)
			}
		}
	}
	return wrong, nil
}

// isAskedFor reports whether somebody who may has written these cells in a row's place.
func (h *hearing) isAskedFor(row Row, cells []byte) bool {
	if h.meets != nil {
		if onMain, _, err := h.meets[row.Table].Get(row.Key); err == nil && tree.SameValue(onMain, cells) {
			return true
		}
	}
	return h.wishes.has(place{row.Table, string(row.Key)}, cells)
}

// beforeRevoking returns the keys that the move has both listed and revoked, as they were until then. A move may stand for many, as on a
// carrier or after a restore. Somebody may then have been invited, have worked and have been revoked, all within it.
func (h *hearing) beforeRevoking() (rows []Row, err error) {
	const keys = 1
	for change, err := range tree.Diff(h.rows[keys], h.after[keys]) {
		if err != nil {
			return nil, err
		}
		if change.Old != nil || change.New == nil {
			continue
		}
		if row, err := members.DecodeRow(change.Key, change.New); row.Revoked && err == nil {
			row.Revoked = false
			rows = append(rows, Row{Table: keys, Key: slices.Clone(change.Key), Cells: row.Cells()})
		}
	}
	return rows, nil
}

// mayLeaveOut reports whether a commit may rightly keep another's change off main.
func mayLeaveOut(c *history.Commit) bool {
	return c.Holding() != nil || c.TurnsDown() || !c.Resolutions.IsZero()
}

func (h *hearing) unfulfilled() (rows []Row, err error) {
	for _, at := range h.wishes.binding {
		cells, _, err := h.after[at.table].Get([]byte(at.key))
		if err != nil {
			return nil, err
		}
		if !h.wishes.has(at, cells) {
			wished := h.wishes.values[at]
			rows = append(rows, Row{Table: at.table, Key: []byte(at.key), Cells: wished[len(wished)-1]})
		}
	}
	return rows, nil
}

// forgetMended takes out of the findings the rows that a curator has now written. The findings themselves stay.
func (h *hearing) forgetMended() {
	for i, f := range h.Findings {
		h.Findings[i].Rows = slices.DeleteFunc(f.Rows, func(row Row) bool {
			at := place{row.Table, string(row.Key)}
			cells, _, err := h.after[row.Table].Get(row.Key)
			return err == nil && slices.Contains(h.wishes.binding, at) && h.wishes.has(at, cells)
		})
	}
}

// describe names the first few of some rows, as in "the rule curators and a key of ana@example.org".
func (h *hearing) describe(rows []Row) string {
	const few = 3
	var names []string
	for _, row := range rows {
		l := h.charter[row.Table].Layout
		stored := l.NewRow()
		name := "a row of " + l.Name
		if stored.Reset(row.Key, nil) == nil {
			name = "the rule " + string(stored.Column(0).Bytes())
			if l == members.Layout() {
				name = "a key of " + string(stored.Column(0).Bytes())
			}
		}
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
		if len(names) > few {
			names[few] = "more"
			break
		}
	}
	return strings.Join(names, " and ")
}
