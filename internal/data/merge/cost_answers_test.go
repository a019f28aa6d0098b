package merge_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

// A bulkAnswer settles what two changes to $N rows have left.
type bulkAnswer struct{ start, ours, theirs, answer string }

var bulkAnswers = map[string]bulkAnswer{
	"other keys for theirs": {
		"CREATE TABLE t (id INTEGER PRIMARY KEY, crew TEXT)",
		"INSERT INTO t SELECT value, 'north' FROM generate_series(1, $N)",
		"INSERT INTO t SELECT value, 'south' FROM generate_series(1, $N)",
		"UPDATE trail_conflicts SET take = 'both', value = json_array((row_key ->> 0) + $N)",
	},
	"a large tangle": {
		`CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE c (id INTEGER PRIMARY KEY, t INTEGER REFERENCES t ON UPDATE CASCADE);
		INSERT INTO t SELECT value, NULL FROM generate_series(1, $N); INSERT INTO c SELECT id, id FROM t`,
		"UPDATE t SET id = -id; UPDATE t SET id = 1 - id",
		"UPDATE t SET name = 'weir' WHERE id = 10",
		"UPDATE trail_conflicts SET take = 'theirs'",
	},
}

func bytesToAnswer(t *testing.T, story bulkAnswer, rows int) uint64 {
	sized := strings.NewReplacer("$N", fmt.Sprint(rows)).Replace
	l := newLab(t)
	l.exec(sized(story.start)).commit()
	l.fork("theirs", "main").exec(sized(story.theirs)).commit()
	l.fork("ours", "main").exec(sized(story.ours)).commit()
	l.merge("theirs")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	l.exec(sized(story.answer))
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestABulkAnswerCostsItsRows(t *testing.T) {
	for name, story := range bulkAnswers {
		if few, many := bytesToAnswer(t, story, 500), bytesToAnswer(t, story, 4000); many > 16*few {
			t.Errorf("%s: %d bytes were allocated for 500 rows, and %d for 4,000", name, few, many)
		}
	}
}

func TestASeekWithinAPrefixPassesNoOtherDeletions(t *testing.T) {
	b := newBench(t, 1000)
	data, err := b.graph.Env.Load(b.base.Snapshot)
	b.ok(err)
	rows, err := data.Edit().Table("t")
	b.ok(err)
	for id := range 999 {
		b.ok(rows.Set(keyOf(id), nil))
	}
	cursor, err := rows.Cursor(t.Context(), rows.Paths[0])
	b.ok(err)
	if cursor.Within(keyOf(5)).Seek(keyOf(5)) || cursor.Passed() > 1 {
		t.Errorf("the cursor is on %x, after %d deletions", cursor.Key(), cursor.Passed())
	}
	if !cursor.Within(keyOf(999)).Seek(keyOf(999)) {
		t.Error("the last row is not found")
	}
}

func TestASeekInARangePassesNoOtherDeletions(t *testing.T) {
	b := newBench(t, 1000)
	data, err := b.graph.Env.Load(b.base.Snapshot)
	b.ok(err)
	rows, err := data.Edit().Table("t")
	b.ok(err)
	for id := range 1000 {
		if id != 500 {
			b.ok(rows.Set(keyOf(id), nil))
		}
	}
	for first := 495; first < 505; first++ {
		cursor, err := rows.Cursor(t.Context(), rows.Paths[0])
		b.ok(err)
		from, to := keyOf(first), keyOf(first+2)
		cursor.Between(from, to)
		want := first == 499 || first == 500
		forward := cursor.Seek(from) && string(cursor.Key()) < string(to)
		backward := cursor.SeekBefore(to) && string(cursor.Key()) >= string(from)
		if forward != want || backward != want || cursor.Passed() > 4 {
			t.Errorf("from %d: found %t forward and %t backward, after %d deletions", first, forward, backward, cursor.Passed())
		}
	}
}
