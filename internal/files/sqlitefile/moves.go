package sqlitefile

import (
	"fmt"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/query/lite"
)

// Scripts add rows to a plain SQLite file without naming their columns, so a table with a key has no column of labels
// there. Triggers note each change of a key instead, with a row for each part of it. A new row comes from NULL.
const moveTable = ownPrefix + "move"

func moveTrigger(name string) string { return moveTable + "_in_" + name }

func (w *writer) watchKeys() error {
	for _, l := range w.layers {
		if l.HasLabels || len(l.Key) == 0 || w.IsGeo || w.Logged {
			continue
		}
		if err := w.conn.Exec("CREATE TABLE IF NOT EXISTS " + moveTable + " (name TEXT NOT NULL, was, now);" + l.moveTriggers()); err != nil {
			return err
		}
	}
	return nil
}

func (l *layer) moveTriggers() string {
	var differences, moved, added []string
	name := value.Text(l.Name).String()
	for _, column := range l.Key {
		was, now := "OLD."+sqltext.Quote(column), "NEW."+sqltext.Quote(column)
		differences = append(differences, was+" IS NOT "+now+" COLLATE BINARY")
		moved = append(moved, fmt.Sprintf("(%s, %s, %s)", name, was, now))
		added = append(added, fmt.Sprintf("(%s, NULL, %s)", name, now))
	}
	return fmt.Sprintf(`CREATE TRIGGER %[1]s AFTER UPDATE ON %[3]s WHEN %[5]s BEGIN INSERT INTO %[4]s VALUES %[6]s; END;
CREATE TRIGGER %[2]s AFTER INSERT ON %[3]s BEGIN INSERT INTO %[4]s VALUES %[7]s; END`,
		sqltext.Quote(moveTrigger(l.Name)), sqltext.Quote(moveTable+"_new_"+l.Name), sqltext.Quote(l.Name), moveTable,
		strings.Join(differences, " OR "), strings.Join(moved, ", "), strings.Join(added, ", "))
}

// readMoves fills in the changes of a table's keys. A program that writes the table again drops its triggers, and then
// what they noted no longer holds.
func (r *Reader) readMoves(f *grid.File, name string) error {
	triggers, err := number(r.conn, "SELECT count(*) FROM sqlite_schema WHERE type = 'trigger' AND name = "+value.Text(moveTrigger(name)).String())
	if triggers == 0 || len(f.Key) == 0 {
		return err
	}
	var move grid.Move
	return each(r.conn, "SELECT was, now FROM "+moveTable+" WHERE name = "+value.Text(name).String()+" ORDER BY rowid", func(s *sqlite3.Stmt) error {
		move.From = append(move.From, lite.Column(s, 0).Clone())
		move.To = append(move.To, lite.Column(s, 1).Clone())
		if len(move.From) == len(f.Key) {
			f.Moves = append(f.Moves, move)
			move = grid.Move{}
		}
		return nil
	})
}
