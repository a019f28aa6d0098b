package ui

import (
	"encoding/json"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"

	"tabletrail/internal/base/must"
)

func set(table string, row shownRow, column string, was, value any) object {
	return object{"table": table, "rows": []object{{"key": row.Key, "cells": []object{{"column": column, "was": was, "value": value}}}}}
}

func add(table string, values object) object {
	cells := []object{}
	for column, value := range values {
		cells = append(cells, object{"column": column, "value": value})
	}
	return object{"table": table, "rows": []object{{"cells": cells}}}
}

// update makes an edit of one row that must succeed.
func (l *laptop) update(request object) shownRow {
	l.t.Helper()
	outcome := ask[[]editOutcome](l, "update", request)[0]
	if outcome.Problem != nil {
		l.t.Fatal(outcome.Problem.Error)
	}
	return *outcome.Row
}

// refusesEdit makes an edit of one row that must be refused with this kind or these words, and change nothing.
func (l *laptop) refusesEdit(request object, want string) {
	l.t.Helper()
	before := l.now().Version
	if problem := ask[[]editOutcome](l, "update", request)[0].Problem; problem == nil || problem.Kind != want && !strings.Contains(problem.Error, want) {
		l.t.Errorf("got %+v, want %q", problem, want)
	}
	if l.now().Version != before {
		l.t.Error("a refused edit changed the database")
	}
}

func TestValuesComeBackExactly(t *testing.T) {
	l := start(t, `CREATE TABLE t (i INTEGER, r REAL, d DECIMAL(5,2), s TEXT, b BLOB, yes BOOLEAN, at TIMESTAMP, j JSON);
		INSERT INTO t VALUES (9223372036854775807, 0.1 + 0.2, 1.10, '', x'00ff', 1, '2026-03-01T14:30+02:00', '{"a": 1}'), (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)`)
	rows := l.rows("t")
	equal(t, rows[0].Cells, `["9223372036854775807","0.30000000000000004","1.1","","00ff","1","2026-03-01 12:30:00","{\"a\": 1}"]`)
	equal(t, rows[1].Cells, `[null,null,null,null,null,null,null,null]`)
	for i, name := range strings.Fields("i r d s b yes at j") {
		l.update(set("t", rows[1], name, nil, rows[0].Cells[i]))
	}
	l.holds("SELECT count(*) FROM (SELECT DISTINCT * FROM t)", "1")
	equal(t, l.rows("t")[1].Changed, "[0,1,2,3,4,5,6,7]")
	l.refusesEdit(set("t", rows[0], "i", "9223372036854775807", "9223372036854775808"), "doesn't fit i")
	l.refusesEdit(set("t", rows[0], "r", "0.30000000000000004", "3,500"), "3,500")
	l.refusesEdit(set("t", rows[0], "s", nil, "x"), "stale") // empty text is not NULL
}

func TestALongValueIsClippedButNeverSavedSo(t *testing.T) {
	l := start(t, "CREATE TABLE t (s TEXT); INSERT INTO t VALUES ('x' || replace(hex(zeroblob(200)), '0', 'é'))")
	row := l.rows("t")[0]
	if *row.Cells[0] != "x"+strings.Repeat("é", gridBytes/2-1)+"…" || len(row.Clipped) != 1 {
		t.Errorf("got %s, clipped %v", *row.Cells[0], row.Clipped)
	}
	l.refusesEdit(set("t", row, "s", row.Cells[0], *row.Cells[0]+"!"), "stale")
	whole := *ask[shownRow](l, "row", object{"table": "t", "key": row.Key}).Cells[0]
	l.update(set("t", row, "s", whole, whole+"!"))
	l.holds("SELECT length(s) FROM t", "402")
	l.refusesEdit(set("t", row, "s", row.Clipped[0], "short"), "stale")
	l.update(set("t", row, "s", l.rows("t")[0].Clipped[0], "short"))
	l.holds("SELECT s FROM t", "short")
}

func TestAWriteNeverReplacesWhatWasNotSeen(t *testing.T) {
	l := start(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER); INSERT INTO t VALUES (1, 5, 5), (2, 5, 5)")
	rows := l.rows("t")
	version := l.now().Version
	l.exec("UPDATE t SET a = 6 WHERE id = 1; DELETE FROM t WHERE id = 2")
	l.refusesEdit(set("t", rows[0], "a", "5", "7"), "stale")
	l.refusesEdit(set("t", rows[1], "a", "5", "7"), "stale")
	l.refuses("delete", object{"table": "t", "key": rows[0].Key, "row": rows[0].Seen}, "stale")
	l.refuses("discard", object{"seen": version}, "stale")
	l.refuses("commit", object{"message": "Unseen", "seen": version}, "stale")
	l.update(set("t", rows[0], "b", "5", "7"))
	l.holds("SELECT a || b FROM t", "67")
	ask[nothing](l, "discard", object{"table": "t", "seen": l.now().Version})
	l.holds("SELECT sum(a + b) FROM t", "20")
}

func TestNoCountIsLostBesideOtherWriters(t *testing.T) {
	l := start(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t VALUES (1, 0)")
	const each = 15
	var writers sync.WaitGroup
	for _, page := range []*laptop{l, l, serve(t, l.db.Dir())} {
		writers.Go(func() {
			for done := 0; done < each; {
				row := page.rows("t")[0]
				refused := ask[[]editOutcome](page, "update", set("t", row, "n", row.Cells[1], strconv.Itoa(must.Get(strconv.Atoi(*row.Cells[1]))+1)))[0].Problem
				if refused == nil {
					done++
				} else if refused.Kind != "stale" {
					t.Error(refused.Error)
					return
				}
			}
		})
	}
	for range each {
		l.exec("UPDATE t SET n = n + 1")
		must.Get(l.db.Clean(t.Context()))
	}
	writers.Wait()
	l.holds("SELECT n FROM t", fmt.Sprint(4*each))
}

func TestRowsKeepTheRules(t *testing.T) {
	l := start(t, `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE, depth REAL DEFAULT 1.5 CHECK (depth > 0));
		CREATE TABLE visits (site INTEGER REFERENCES sites ON DELETE CASCADE ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED)`)
	site := l.update(add("sites", object{"name": "Weir"}))
	if len(*site.Cells[0]) != 15 || *site.Cells[2] != "1.5" || !site.New {
		t.Errorf("the new row is %s", must.Get(json.Marshal(site)))
	}
	l.refusesEdit(add("sites", object{}), "name")
	l.refusesEdit(add("sites", object{"name": "Weir"}), "Weir")
	l.refusesEdit(add("sites", object{"name": "Ford", "depth": "-1"}), "depth > 0")
	l.refusesEdit(add("sites", object{"nam": "Ford"}), "no column nam")
	l.refusesEdit(add("visits", object{"site": "9"}), "sites")
	for range 2 {
		equal(t, l.update(add("visits", object{"site": site.Cells[0]})).Titles, `{"0":"Weir"}`)
	}
	site = l.update(set("sites", site, "id", site.Cells[0], "4"))
	l.holds("SELECT sum(site) FROM visits", "8")

	request := object{"table": "sites", "key": site.Key, "row": site.Seen}
	trial := ask[effects](l, "delete", request)
	if len(trial.Tables) != 2 || trial.Tables[1].Deleted != 2 {
		t.Errorf("deleting would do %+v", trial)
	}
	l.holds("SELECT count(*) FROM visits", "2")
	l.exec("INSERT INTO visits VALUES (4)")
	l.refuses("delete", object{"table": "sites", "key": site.Key, "row": site.Seen, "seen": trial.Seen}, "stale")
	request["seen"] = ask[effects](l, "delete", request).Seen
	ask[effects](l, "delete", request)
	l.holds("SELECT count(*) FROM visits", "0")
}

func TestASearchOffersWhatKeysAndIndexesFind(t *testing.T) {
	l := start(t, `CREATE TABLE species (id INTEGER PRIMARY KEY, genus TEXT, epithet TEXT);
		CREATE TABLE counts (jar INTEGER PRIMARY KEY, species INTEGER REFERENCES species, n INTEGER);
		INSERT INTO species VALUES (1, 'Baetis', 'rhodani'), (2, 'Baetis', 'niger'), (3, 'Baetis', 'unseen');
		INSERT INTO counts VALUES (1, 1, 2), (2, 2, 2), (3, 2, 2)`)
	for text, want := range map[string]string{
		"2":           `[{"column":"jar","value":"2","title":"","rows":1},{"column":"species","value":"2","title":"","rows":2}]`,
		"baetis":      `[{"column":"species","value":"1","title":"Baetis rhodani","rows":1},{"column":"species","value":"2","title":"Baetis niger","rows":2}]`,
		"baetis none": "null",
	} {
		equal(t, ask[rowsPage](l, "rows", object{"table": "counts", "text": text, "limit": 1}).Shortcuts, want)
	}
}

func TestACellsPast(t *testing.T) {
	for _, key := range []string{"PRIMARY KEY", ""} {
		l := start(t, "CREATE TABLE t (id INTEGER "+key+", n INTEGER, note TEXT); INSERT INTO t VALUES (1, 5, NULL), (2, 5, NULL)")
		for _, script := range []string{"UPDATE t SET n = 9 WHERE id = 2", "UPDATE t SET n = NULL WHERE id = 1", "UPDATE t SET note = 'x'", "UPDATE t SET n = 7"} {
			l.commit(script)
		}
		l.exec("ALTER TABLE t RENAME COLUMN n TO m; ALTER TABLE t RENAME TO u; ALTER TABLE u ADD COLUMN fresh TEXT")
		for column, want := range map[string]string{"m": `["7",null,"5"]`, "fresh": "null"} {
			var values []cell
			for _, event := range ask[[]cellEvent](l, "past", object{"table": "u", "key": l.rows("u")[0].Key, "column": column}) {
				values = append(values, event.Value)
			}
			equal(t, values, want)
		}
	}
}

func TestTheSQLBoxSavesOnlyWhenTold(t *testing.T) {
	l := start(t, "CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1), (2)")
	endless := ask[sqlResult](l, "sql", object{"sql": "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s) SELECT n FROM s"})
	if len(endless.Rows) != sqlRows || !endless.More || endless.Effects != nil {
		t.Errorf("an endless query gave %d rows", len(endless.Rows))
	}
	for script, want := range map[string]string{
		"UPDATE t SET a = 9":                    `{"added":0,"changed":2,"deleted":0,"cells":2}`,
		"BEGIN; DELETE FROM t; COMMIT":          `{"added":0,"changed":0,"deleted":2,"cells":0}`,
		"BEGIN; DELETE FROM t; /* */ end":       `{"added":0,"changed":0,"deleted":2,"cells":0}`,
		"SAVEPOINT s; DELETE FROM t; RELEASE s": `{"added":0,"changed":0,"deleted":2,"cells":0}`,
		"DROP TABLE t":                          `{"added":0,"changed":0,"deleted":2,"cells":0}`,
	} {
		equal(t, ask[sqlResult](l, "sql", object{"sql": script}).Effects.Tables[0].Counts, want)
		if !l.now().Status.Clean {
			t.Fatalf("the trial of %s was saved", script)
		}
	}
	l.refuses("sql", object{"sql": "BEGIN; DELETE FROM t"}, "doesn't end")
	seen := l.tried("UPDATE t SET a = 9")
	l.refuses("sql", object{"sql": "DELETE FROM t", "seen": seen}, "stale")
	l.refuses("sql", object{"sql": "UPDATE t SET a = 8", "seen": seen}, "stale")
	ask[sqlResult](l, "sql", object{"sql": "UPDATE t SET a = 9", "seen": seen})
	l.holds("SELECT sum(a) FROM t", "18")
}

func TestAScriptThatPicksOtherRowsTheSecondTimeIsNotSaved(t *testing.T) {
	l := start(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, made TEXT);
		WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 200) INSERT INTO t SELECT n, NULL FROM s`)
	const half = "DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY random() LIMIT 100)"
	l.refuses("sql", object{"sql": half, "seen": "another-seed" + l.tried(half)}, "stale")
	const madeUp = "INSERT INTO t (made) VALUES ('new'); UPDATE t SET made = hex(randomblob(8))"
	ask[sqlResult](l, "sql", object{"sql": madeUp, "seen": l.tried(madeUp)})
	l.holds("SELECT count(made) FROM t", "201")
}

func TestAScriptSavesTheRandomValuesOfItsTrial(t *testing.T) {
	l := start(t, "CREATE TABLE t (id UUID PRIMARY KEY DEFAULT (uuid()), a INTEGER, b BLOB, c TEXT, d INTEGER DEFAULT (random()))")
	const add = "INSERT INTO t (a, b, c) VALUES (random(), randomblob(8), uuid())"
	trial := ask[sqlResult](l, "sql", object{"sql": add}).Effects
	ask[sqlResult](l, "sql", object{"sql": add, "seen": trial.Seen})
	equal(t, l.rows("t")[0].Cells, string(must.Get(json.Marshal(trial.Preview[0].Rows[0].New))))
	ask[sqlResult](l, "sql", object{"sql": add, "seen": l.tried(add)})
	l.holds("SELECT count(DISTINCT a) + count(DISTINCT b) + count(DISTINCT c) + count(DISTINCT d) FROM t", "8")
}

func TestEachFormatComesBack(t *testing.T) {
	l := start(t, "CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ('007', 9007199254740993), ('=1+1', NULL)")
	path := func(options object) string {
		return "import?options=" + url.QueryEscape(string(must.Get(json.Marshal(options))))
	}
	for _, format := range strings.Fields("csv tsv xlsx jsonl parquet sqlite") {
		done := ask[exported](l, "export", object{"table": "t", "name": "t." + format})
		status, file := l.get(done.Address)
		again, _ := l.get(done.Address)
		equal(t, []any{done.Rows, status, again}, "[2,200,404]")
		l.exec("CREATE TABLE u (id TEXT PRIMARY KEY, n INTEGER)")
		options := object{"table": "u", "name": "t." + format, "mode": "insert"}
		trial := ask[importResult](l, path(options), file)
		equal(t, trial.Preview[0].Rows[0].New, `["007","9007199254740993"]`)
		l.holds("SELECT count(*) FROM u", "0")
		options["seen"] = trial.Seen
		l.exec("INSERT INTO u VALUES ('unseen', 1)")
		l.refuses(path(options), file, "stale")
		l.exec("DELETE FROM u")
		ask[importResult](l, path(options), file)
		l.holds("SELECT count(*) FROM t JOIN u ON t.id = u.id AND t.n IS u.n", "2")
		l.exec("DROP TABLE u")
	}
	l.refuses("export", object{"table": "t", "name": "t.doc"}, "not a format")
	l.refuses(path(object{"table": "t", "name": "t.csv", "mode": "merge"}), make([]byte, 8<<20), "not insert, update or replace")
}
