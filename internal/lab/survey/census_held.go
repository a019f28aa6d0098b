package survey

import (
	"fmt"
	"maps"
	"slices"
)

// doubts is what a census needs to know of all regions at once to judge the held rows.
type doubts struct {
	// writes has the corrections of the run's backlogs, by row.
	writes map[string][]write
	// changed has the changes to each held row, and region that of the backlog's laptop, by backlog and row.
	changed map[[2]string][]Change
	region  map[[2]string]string
	// hasMoved marks the held rows that a region's laptop wrote, and that have left the region.
	hasMoved map[[2]string]bool
}

type write struct {
	backlog string
	column  int
	value   string
}

func newDoubts() *doubts {
	return &doubts{writes: map[string][]write{}, changed: map[[2]string][]Change{}, region: map[[2]string]string{}, hasMoved: map[[2]string]bool{}}
}

func (c *Census) noteDoubts(r *Survey, work []*Backlog, moved map[string]string) {
	d := c.doubts
	for _, b := range work {
		if witness, has := b.Witness(); has && moved[witness.RowID()] != "" {
			c.left[witness.RowID()] = true
		}
		for _, change := range b.Changes() {
			id := change.RowID()
			if change.Op == Update && b.Role != Earlier {
				d.writes[id] = append(d.writes[id], write{b.Name, change.Column, change.Value})
			}
			if c.isHeld(b.Name, id) {
				at := [2]string{b.Name, id}
				d.changed[at] = append(d.changed[at], change)
				d.region[at] = b.Region
				d.hasMoved[at] = moved[id] != "" && b.Region == r.Name
			}
		}
	}
}

// rivalsOf returns the backlogs that give some cell of a row another value than one backlog does.
func (d *doubts) rivalsOf(backlog, row string) (rivals []string) {
	for _, own := range d.writes[row] {
		for _, other := range d.writes[row] {
			if own.backlog == backlog && other.column == own.column && other.value != own.value {
				rivals = append(rivals, other.backlog)
			}
		}
	}
	return rivals
}

// judgeDoubts checks that one side of every clash is held, with its values, and that nothing else is but a stale edit
// of a row that has moved.
func (c *Census) judgeDoubts() (wrong []string) {
	d := c.doubts
	for _, row := range slices.Sorted(maps.Keys(d.writes)) {
		for _, w := range d.writes[row] {
			for _, rival := range d.rivalsOf(w.backlog, row) {
				if w.backlog < rival && !c.isHeld(w.backlog, row) && !c.isHeld(rival, row) {
					wrong = append(wrong, fmt.Sprintf("a side was picked silently: %s and %s clash in %s, and neither is held", w.backlog, rival, row))
				}
			}
		}
	}
	for _, h := range c.Held {
		at := [2]string{h.Backlog, h.RowID}
		isCause := func(rival string) bool { return !c.isHeld(rival, h.RowID) || c.hasThirdSide(h, rival) }
		switch {
		case d.changed[at] == nil:
			wrong = append(wrong, fmt.Sprintf("%s is held under the name %s, whose landed work doesn't change it", h.RowID, h.Backlog))
		case !d.hasMoved[at] && !slices.ContainsFunc(d.rivalsOf(h.Backlog, h.RowID), isCause):
			wrong = append(wrong, fmt.Sprintf("%s of %s is held, and clashes with nothing that has landed", h.RowID, h.Backlog))
		}
	}
	return wrong
}

// hasThirdSide reports whether either of two backlogs that clash in a row also clashes there with another.
func (c *Census) hasThirdSide(h HeldRow, rival string) bool {
	return len(c.doubts.rivalsOf(h.Backlog, h.RowID))+len(c.doubts.rivalsOf(rival, h.RowID)) > 2
}

// checkHeld checks that a copy lists held rows with their authors' values, and that a region lists just those of the
// whole's that its own laptops wrote. It may list a full copy's too, if the row is one that it has.
func (c *Census) checkHeld(region string, listed []HeldRow) (wrong []string) {
	d := c.doubts
	isListed := map[[2]string]bool{}
	for _, h := range listed {
		at := [2]string{h.Backlog, h.RowID}
		isListed[at] = true
		switch {
		case !c.isHeld(h.Backlog, h.RowID):
			wrong = append(wrong, fmt.Sprintf("%s of %s is held here, and not in the whole", h.RowID, h.Backlog))
		case region != "" && d.region[at] != region && d.region[at] != "":
			wrong = append(wrong, fmt.Sprintf("%s is held here for %s, of another region", h.RowID, h.Backlog))
		case slices.ContainsFunc(d.changed[at], func(c Change) bool { return !h.shows(c) }):
			wrong = append(wrong, fmt.Sprintf("%s is held as %q, which lacks a change of %s", h.RowID, h.Cells, h.Backlog))
		}
	}
	for _, h := range c.Held {
		if at := [2]string{h.Backlog, h.RowID}; region != "" && d.region[at] == region && !isListed[at] {
			wrong = append(wrong, fmt.Sprintf("%s of %s is held in the whole, and not listed here", h.RowID, h.Backlog))
		}
	}
	return wrong
}

// shows reports whether the held row has a change.
func (h HeldRow) shows(c Change) bool {
	got := rows{}
	if h.Cells != nil {
		for _, name := range c.Table.Names() {
			got[h.RowID] = append(got[h.RowID], h.Cells[name])
		}
	}
	return got.hold(c)
}
