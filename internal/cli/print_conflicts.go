package cli

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/term"

	"tabletrail"
	"tabletrail/internal/cli/render"
)

const (
	usualWidth = 80
	leastWidth = 30
	// mostLines is how many lines one value may fill.
	mostLines = 6
)

// width returns the columns of the terminal, or those that COLUMNS gives, or else the usual number.
func (a *app) width() int {
	columns, _ := strconv.Atoi(os.Getenv("COLUMNS"))
	if file, ok := a.stdout.(interface{ Fd() uintptr }); ok && columns <= 0 {
		columns, _, _ = term.GetSize(int(file.Fd()))
	}
	if columns <= 0 {
		return usualWidth
	}
	return max(columns, leastWidth)
}

// A conflictList prints conflict rows one under another, so that they fit any width.
type conflictList struct {
	page
	width int
	// cut says that a value was too long to be shown whole.
	cut bool
	// rowless returns the names of the conflicts over cells whose rows have gone since.
	rowless func() (map[string]bool, error)
	// left has the names of those over a row that has left the region.
	left map[string]bool
	// wholeRows has the table and key of each printed conflict that is about more than a cell of a row.
	wholeRows map[[2]string]bool
	// reaching counts the printed conflicts whose answers may reach other rows.
	reaching int
	// locks has what the rules guard in each table, and guarded counts the printed conflicts that may be about any of that.
	locks   map[string]tabletrail.Locks
	guarded int
}

func (l *conflictList) print(rows *tabletrail.Rows) error {
	row := map[string]tabletrail.Value{}
	for n := 0; rows.Next() && l.err() == nil; n++ {
		for i, column := range rows.Columns() {
			row[column.Name] = rows.Values()[i]
		}
		if n > 0 {
			l.raw("\n")
		}
		if err := l.conflict(row); err != nil {
			return err
		}
	}
	if err := l.Flush(); err != nil {
		return err
	}
	return rows.Err()
}

func (l *conflictList) conflict(row map[string]tabletrail.Value) error {
	kind := row["kind"].Text()
	var place []string
	for _, column := range []string{"table_name", "row_key", "column_name"} {
		if !row[column].IsNull() {
			place = append(place, row[column].Text())
		}
	}
	name := conflictName(place, kind, row["source"].Text())
	l.wrapped("", name, "")
	isCell := kind == "cell"
	if !isCell && !row["row_key"].IsNull() {
		l.wholeRows[[2]string(place)] = true
	}
	if kind != "rule" && (!isCell || row["base"].IsNull()) {
		l.reaching++
	}
	if locks := l.locks[row["table_name"].Text()]; !row["row_key"].IsNull() && (locks.MayFreeze || len(locks.Columns) > 0) {
		l.guarded++
	}
	rowIsGone := false
	if isCell && row["ours"].IsNull() {
		rowless, err := l.rowless()
		if err != nil {
			return err
		}
		rowIsGone = rowless[name]
	}
	l.sides(row, rowIsGone)
	if l.left[name] {
		l.wrapped("  ", "nothing is deleted: the row has left this region. Either answer passes the change on to the whole survey", "")
	}
	return nil
}

func conflictName(place []string, kind, source string) string {
	return fmt.Sprintf("%s: %s conflict with %s", strings.Join(place, " "), kind, source)
}

func (l *conflictList) sides(row map[string]tabletrail.Value, rowIsGone bool) {
	kind := row["kind"].Text()
	for _, side := range [][2]string{{"base"}, {"ours", "our_author"}, {"theirs", "their_author"}} {
		v := row[side[0]]
		text := v.Text()
		if kind == "delete" && v.IsNull() || rowIsGone && side[0] == "ours" {
			text = "no row"
		} else if kind == "cell" || v.IsNull() || v.IsSealed() {
			text = string(appendLiteral(nil, v))
		}
		l.wrapped(fmt.Sprintf("  %-8s", side[0]), text, row[side[1]].Text())
	}
}

// wrapped prints a label, a text that goes on beneath itself, and who wrote that.
func (l *conflictList) wrapped(label, text, author string) {
	room := l.width - 1 - max(len(label), 2)
	lines := render.Wrap(text, room, mostLines)
	if len(lines) > mostLines {
		l.cut = true
		lines[mostLines] = "..."
	}
	if author != "" {
		last := len(lines) - 1
		signed := render.Wrap(lines[last]+"  ("+author+")", room, 1)
		if len(signed) == 1 {
			lines[last] = signed[0]
		} else {
			lines = append(lines, render.Wrap("("+author+")", room, mostLines)...)
		}
	}
	for _, line := range lines {
		l.line("%s%s", label, line)
		label = strings.Repeat(" ", max(len(label), 2))
	}
}
