package sqlitefile

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// SQLite gives a new row the next key, so two people's new rows would get the same. Scripts expect a plain file's key to be
// the row's id, which can have no default. So its sequence starts at a random place, and leaps at random before each new row.
// Keys stay within 15 digits, all that a spreadsheet keeps, while there is room above the highest.
const (
	leastKey, mostKey = 100_000_000_000_000, 999_900_000_000_000
	leastGap, mostGap = 1 << 26, 1 << 36
)

func (w *writer) scatterKeys() error {
	for _, l := range w.layers {
		if !l.hasSerialKey() || w.IsGeo {
			continue
		}
		highest, err := number(w.conn, "SELECT max("+quoted(l.Key)+") FROM "+sqltext.Quote(l.Name))
		if err != nil {
			return err
		}
		next := max(highest, leastKey) + 1 + rand.Int64N(min(max((mostKey-highest)/64, leastGap), mostGap))
		name := value.Text(l.Name)
		err = cmp.Or(
			run(w.conn, "DELETE FROM sqlite_sequence WHERE name = ?", name),
			run(w.conn, "INSERT INTO sqlite_sequence VALUES (?, ?)", name, value.Int(max(next, highest))),
			run(w.conn, l.leapTrigger(sqltext.Quote(ownPrefix+"leap_"+string(l.ID)))))
		if err != nil {
			return err
		}
	}
	return nil
}

// leapTrigger returns the statement that makes a trigger. Before a row without a key is added, that adds and removes a row
// under a higher key, which is all that moves a sequence on within a statement. It has just the cells that can't be NULL.
func (l *layer) leapTrigger(name string) string {
	var others []string
	for _, c := range l.Schema.Columns {
		if (c.NotNull || c.Default != "" || len(c.Fill) > 0) && position(l.Key, c.Name) < 0 {
			others = append(others, c.Name)
		}
	}
	table, key := sqltext.Quote(l.Name), quoted(l.Key)
	last := fmt.Sprintf("max((SELECT seq FROM sqlite_sequence WHERE name = %s), coalesce((SELECT max(%s) FROM %s), 0))", value.Text(l.Name), key, table)
	values := []string{fmt.Sprintf("%s + 1 + abs(random() %% %d)", last, leastGap)}
	for _, column := range others {
		values = append(values, "NEW."+sqltext.Quote(column))
	}
	return fmt.Sprintf(`CREATE TRIGGER %[1]s BEFORE INSERT ON %[2]s WHEN NEW.%[3]s = -1 AND %[4]s < %[5]d BEGIN
  INSERT OR IGNORE INTO %[2]s (%[6]s) VALUES (%[7]s);
  DELETE FROM %[2]s WHERE %[3]s = last_insert_rowid() AND changes() = 1;
END`, name, table, key, last, int64(mostKey), quoted(slices.Concat(l.Key, others)), strings.Join(values, ", "))
}

// fillKeys adds a trigger that makes up a key where its default can't, because QGIS or a data frame has written NULL.
func (w *writer) fillKeys() error {
	for _, l := range w.layers {
		var missing, filled []string
		for _, c := range l.Schema.Columns {
			if made := l.madeUp(c); made != "" {
				name := sqltext.Quote(c.Name)
				missing = append(missing, name+" IS NULL")
				filled = append(filled, fmt.Sprintf("%[1]s = coalesce(%[1]s, (%s))", name, made))
			}
		}
		if missing == nil {
			continue
		}
		err := run(w.conn, fmt.Sprintf("CREATE TRIGGER %s AFTER INSERT ON %s WHEN NEW.%s BEGIN UPDATE %[2]s SET %[4]s WHERE _rowid_ = NEW._rowid_; END",
			sqltext.Quote(ownPrefix+"key_"+string(l.ID)), sqltext.Quote(l.Name), strings.Join(missing, " OR NEW."), strings.Join(filled, ", ")))
		if err != nil {
			return err
		}
	}
	return nil
}

// madeUp returns the expression that fills a column of the key, or "" if there is none or SQLite needs none.
func (l *layer) madeUp(c table.Column) string {
	switch {
	case position(l.Key, c.Name) < 0 || l.hasSerialKey() && !l.isGeo:
		return ""
	case l.hasSerialKey():
		return randomInteger
	}
	return withoutUUID(c.Default)
}
