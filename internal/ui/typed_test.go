package ui

import (
	"fmt"
	"strings"
	"testing"
)

func TestANumberIsReadAsItWasMeantOrRefused(t *testing.T) {
	l := start(t, "CREATE TABLE t (r REAL, n INTEGER, s TEXT)")
	for typed, want := range map[string]string{
		"3,5": "3.5", "-0,125": "-0.125", ",5": "0.5", "1234,567": "1234.567", "1.234": "1.234",
		"1,234.5": "1234.5", "1.234,5": "1234.5", "1,234,567": "1234567.0", "1.234.567": "1234567.0",
	} {
		if got := *l.update(add("t", object{"r": typed})).Cells[0]; got != want {
			t.Errorf("%q was saved as %s, want %s", typed, got, want)
		}
	}
	equal(t, l.update(add("t", object{"n": "12,000,000", "s": "3,5"})).Cells, `[null,"12000000","3,5"]`)
	l.refusesEdit(add("t", object{"r": "1,234"}), "Type 1234 or 1.234")
	l.refusesEdit(add("t", object{"n": "1.000"}), "two ways")
	l.refusesEdit(add("t", object{"n": "1,000"}), "two ways")
	l.refusesEdit(add("t", object{"n": "3,5"}), "“3,5” doesn't fit n: it is not a whole number")
	l.refusesEdit(add("t", object{"n": "1.23457E+14"}), "last digits")
	l.refusesEdit(add("t", object{"n": "1,23457E+14"}), "last digits")
	l.refusesEdit(add("t", object{"n": "1.2E+08"}), "last digits") // as a narrow column shows 123456789
	l.refusesEdit(add("t", object{"r": "1,2,3"}), "not a number")
}

func TestAParentIsFoundByNameOnlyIfOneIsMeant(t *testing.T) {
	l := start(t, `CREATE TABLE ponds (code TEXT PRIMARY KEY, name TEXT, note TEXT);
		INSERT INTO ponds VALUES ('MIL', 'Old weir', NULL), ('A', 'Mill', NULL), ('B', 'Mill race', NULL), ('C', 'Pond 12', 'shady'), ('D', 'Étang', NULL);
		CREATE TABLE t (pond TEXT REFERENCES ponds)`)
	for typed, want := range map[string]string{"MIL": "MIL", "mill": "A", "mill r": "B", "wei": "MIL", "pond 12": "C", "étan": "D", "mil": "MIL", "a": "A"} {
		if got := *l.update(add("t", object{"pond": typed})).Cells[0]; got != want {
			t.Errorf("%q was saved as %s, want %s", typed, got, want)
		}
	}
	l.refusesEdit(add("t", object{"pond": "shady"}), "Do you mean C (Pond 12)?")
	for _, typed := range []string{"ol", "12", "pond 1", "eir", "z"} {
		l.refusesEdit(add("t", object{"pond": typed}), "There is no row of ponds")
	}
	undo := add("t", object{"pond": "wei"})
	undo["exact"] = true
	l.refusesEdit(undo, "There is no row of ponds")
}

func TestEveryPageOfASearchFindsParentsTitles(t *testing.T) {
	l := start(t, `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); CREATE TABLE counts (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites, stage TEXT);
		WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 2500) INSERT INTO sites SELECT n, iif(n % 2, 'Weir ', 'Ford ') || n, 'unshown' FROM s;
		INSERT INTO counts SELECT id, id, iif(id % 3, 'adult', 'larva') FROM sites`)
	for text, want := range map[string]int{"weir": 1250, "LARVA weir": 417, "unshown": 0, "larva": 833} {
		for _, sort := range []string{"", "stage"} {
			request := object{"table": "counts", "text": text, "sort": sort, "limit": 201}
			found := 0
			for more := true; more; {
				page := ask[rowsPage](l, "rows", request)
				found += min(len(page.Rows), 200)
				request["from"] = page.Resume
				if len(page.Rows) > 200 {
					request["from"] = page.Rows[200].Place
				}
				more = len(page.Rows) > 200 || page.Resume != nil
			}
			if found != want {
				t.Errorf("%q by %q found %d rows, want %d", text, sort, found, want)
			}
		}
	}
}

func TestARefusalNamesItsFieldsAndRows(t *testing.T) {
	l := start(t, `CREATE TABLE sites (id INTEGER PRIMARY KEY, name VARCHAR(8) NOT NULL UNIQUE, low REAL, high REAL, above INTEGER REFERENCES sites, CHECK (low <= high));
		CREATE TABLE visits (id UUID PRIMARY KEY, day DATE, site INTEGER REFERENCES sites);
		INSERT INTO sites VALUES (123456789012345, 'Weir', 1, 2, NULL), (2, 'Ford', 1, 2, NULL), (3, 'Pool', 1, 2, 2);
		INSERT INTO visits VALUES ('00001700-dcb6-47e7-bbe7-a178239d165a', '2026-05-01', 123456789012345)`)
	rows := l.rows("sites")
	ford, weir := rows[0], rows[2]
	for want, request := range map[string]object{
		`{"error":"name needs a value.","columns":["name"]}`:                                                            set("sites", ford, "name", "Ford", nil),
		`{"error":"There is a row with this name already: Weir.","columns":["name"]}`:                                   set("sites", ford, "name", "Ford", "Weir"),
		`{"error":"There is a row with this id already: id 3 · Pool.","columns":["id"]}`:                                set("sites", ford, "id", "2", "3"),
		`{"error":"That breaks a rule of sites: low \u003c= high.","columns":["low","high"]}`:                           set("sites", ford, "low", "1.0", "5"),
		`{"error":"There is no row of sites with above “9”.","columns":["above"]}`:                                      set("sites", ford, "above", nil, "9"),
		`{"error":"“Long Meadow” doesn't fit name: it has 11 characters, and there is room for 8.","columns":["name"]}`: add("sites", object{"name": "Long Meadow"}),
	} {
		equal(t, ask[[]editOutcome](l, "update", request)[0].Problem, want)
	}
	l.refusesEdit(set("sites", ford, "id", "2", "9"), "“id 2 · Ford” is in use: rows of sites depend on it, such as “id 3 · Pool”")
	l.refuses("delete", object{"table": "sites", "key": weir.Key, "row": weir.Seen}, "“Weir” is in use: rows of visits depend on it, such as “2026-05-01 · Weir”")
}

func TestAnAddedRowIsNotTakenBackWithItsChildren(t *testing.T) {
	l := start(t, "CREATE TABLE sites (id INTEGER PRIMARY KEY); CREATE TABLE visits (site INTEGER REFERENCES sites ON DELETE CASCADE)")
	site := l.update(add("sites", object{"id": "1"}))
	l.update(add("visits", object{"site": "1"}))
	l.refuses("update", object{"table": "sites", "rows": []object{{"key": site.Key, "remove": site.Seen}}}, "depend on what was added")
}

func TestAParentIsNotTakenByWhatMerelyDescribesIt(t *testing.T) {
	for _, key := range []string{"code TEXT PRIMARY KEY", "id INTEGER PRIMARY KEY, code TEXT UNIQUE", "id INTEGER PRIMARY KEY, site_name TEXT"} {
		named := strings.Fields(key[strings.LastIndex(key, ",")+1:])[0]
		kind := strings.Fields(key)[1]
		l := start(t, fmt.Sprintf(`CREATE TABLE sites (river TEXT, %s); CREATE TABLE t (site %s REFERENCES sites);
			INSERT INTO sites (%s, river) VALUES ('marsh', 'Avon'), ('ford', 'Severn'), ('weir', 'Avon'), ('fort', 'Wye')`, key, kind, named))
		for typed, want := range map[string]string{"mar": "marsh", "Weir": "weir"} {
			l.update(add("t", object{"site": typed}))
			l.holds(fmt.Sprintf("SELECT %s FROM t JOIN sites ON site = %s", named, strings.Fields(key)[0]), want)
			l.exec("DELETE FROM t")
		}
		l.refusesEdit(add("t", object{"site": "severn"}), "Do you mean")
		l.refusesEdit(add("t", object{"site": "for"}), "could be")
	}
}

func TestADateIsReadIfItHasOneReading(t *testing.T) {
	l := start(t, "CREATE TABLE t (day DATE, at TIMESTAMP)")
	for typed, want := range map[string]string{
		"31/01/2026": "2026-01-31", "1/31/2026": "2026-01-31", "1-May-26": "2026-05-01", "2026/05/01": "2026-05-01",
		"5.5.2026": "2026-05-05", "May 1, 2026": "2026-05-01", "1 May 98": "1998-05-01",
	} {
		equal(t, l.update(add("t", object{"day": typed})).Cells[0], `"`+want+`"`)
	}
	equal(t, l.update(add("t", object{"at": "31/01/2026 2:30 PM"})).Cells[1], `"2026-01-31 14:30:00"`)
	for typed, why := range map[string]string{
		"03/04/2026": "Type 2026-04-03 or 2026-03-04", "1-May-65": "century", "31/01/26": "doesn't fit", "31/02/2026": "doesn't fit", "31/01/2026 14:30": "doesn't fit",
	} {
		l.refusesEdit(add("t", object{"day": typed}), why)
	}
}

func TestAPastedColumnShowsTheOrderOfItsDates(t *testing.T) {
	l := start(t, "CREATE TABLE t (day DATE)")
	paste := func(days ...string) []editOutcome {
		var rows []object
		for _, day := range days {
			rows = append(rows, object{"cells": []object{{"column": "day", "value": day}}})
		}
		return ask[[]editOutcome](l, "update", object{"table": "t", "rows": rows})
	}
	equal(t, paste("03/04/2026", "31/01/2026")[0].Row.Cells, `["2026-04-03"]`)
	equal(t, paste("03/04/2026", "01/31/2026")[0].Row.Cells, `["2026-03-04"]`)
	mixed := paste("01/31/2026", "03/04/2026", "31/01/2026")
	equal(t, []any{mixed[0], mixed[1].Problem.Columns}, `[{"problem":null,"row":null,"before":null},["day"]]`)
	l.holds("SELECT count(*) FROM t", "4")
}
