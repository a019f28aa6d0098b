package news

import (
	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/value"
)

// A decision is put in words for the author of its Side.
type decision struct{ conflict.Decision }

// text returns a column of its row in trail_resolutions.
func (d decision) text(column string) string { return string(d.Get(column).AppendText(nil)) }

func (d decision) isOverCell() bool { return d.text("row_key") != "" && d.text("column_name") != "" }

func (d decision) note() string {
	place := d.text("table_name")
	if d.text("row_key") != "" {
		place += " " + d.text("row_key")
	}
	if d.text("column_name") != "" && d.Fate == "" {
		place += " " + d.text("column_name")
	}
	return "decided: " + place + ": " + d.Commit.Author + " " + value.HideSealed(d.outcome())
}

func (d decision) outcome() string {
	yours := d.describe(d.Get(d.Side.String()))
	switch {
	case d.WithdrawnBy != nil:
		return "accepted the work that " + d.text("theirs") + ", but had not heard that commit " + d.WithdrawnBy.Hash.Short() + " withdraws some or all of it"
	case d.text("kind") == record.Rule.String():
		return "accepted the work that " + d.text("theirs")
	case d.Fate == conflict.Deleted && d.Won:
		return "deleted the row, as you had"
	case d.Fate == conflict.Deleted:
		return "deleted the row"
	case d.Fate == conflict.Revived:
		return "brought back the row"
	case d.text("take") == conflict.ColumnDropped:
		return "dropped the column, in which you had " + yours
	case d.Won && d.text("take") == conflict.TakeBoth:
		return "kept both rows; yours is " + yours
	case d.Absent[d.Side] && d.isOverCell():
		return "chose " + d.describe(d.Get("result")) + "; you had no such row"
	case d.Matched:
		return "took the other side's change and not yours, though each came to " + yours
	case d.Won:
		return "kept yours, " + yours
	default:
		return "chose " + d.describe(d.Get("result")) + "; yours was " + yours
	}
}

// describe words a cell, a row or a definition that one side had.
func (d decision) describe(v value.Value) string {
	switch {
	case d.isOverCell():
		return v.String()
	case v.IsNull():
		return "not to have it"
	default:
		return string(v.Bytes())
	}
}
