package ui

import (
	"flag"
	"maps"
	"strconv"
	"testing"

	"tabletrail"

	"tabletrail/internal/base/must"
)

var surveyDir = flag.String("survey", "", "the `folder` of a database that holds the generated survey, with nothing uncommitted")

// BenchmarkCalls times what the page asks for, through HTTP.
func BenchmarkCalls(b *testing.B) {
	if *surveyDir == "" {
		b.Skip("it needs -survey")
	}
	l := serve(b, *surveyDir)
	const table = "species_counts"
	// page returns a call that goes on, as the browser does, until the page is full.
	page := func(query object) func() {
		return func() {
			request := object{"table": table, "limit": 101}
			for maps.Copy(request, query); ; {
				found := ask[rowsPage](l, "rows", request)
				request["from"], request["limit"] = found.Resume, request["limit"].(int)-len(found.Rows)
				if found.Resume == nil {
					return
				}
			}
		}
	}
	total := ask[rowsPage](l, "rows", object{"table": table, "limit": 1}).Total
	row := ask[rowsPage](l, "rows", object{"table": table, "limit": 1, "skip": total / 2}).Rows[0]
	held := row.Cells[2]
	unseen := ask[rowsPage](l, "rows", object{"table": "species", "limit": 1, "back": true}).Rows[0]
	counted := []object{{"column": "individuals", "op": "not-empty"}}
	block := ask[rowsPage](l, "rows", object{"table": table, "limit": 1000, "filters": counted}).Rows
	for _, c := range []struct {
		name string
		do   func()
	}{
		{"first page", page(nil)},
		{"middle page", page(object{"skip": total / 2})},
		{"last page", page(object{"back": true})},
		{"filter by key", page(object{"filters": []object{{"column": "sample_id", "op": "is", "value": row.Cells[0]}}})},
		{"filter by index", page(object{"filters": []object{{"column": "species_id", "op": "is", "value": row.Cells[1]}}})},
		{"sort by index", page(object{"sort": "species_id", "descending": true})},
		{"common word", page(object{"text": "larva"})},
		{"parent's name", page(object{"text": row.Titles[1]})},
		{"absent word", page(object{"text": "zebra"})},
		{"absent number", page(object{"text": "98765.4321"})},
		{"sort without index", page(object{"sort": "individuals", "descending": true})},
		{"cell's past", func() { ask[[]cellEvent](l, "past", object{"table": table, "key": row.Key, "column": "individuals"}) }},
		{"edit and status", func() {
			next := strconv.Itoa(must.Get(strconv.Atoi(*held)) + 1)
			held = l.update(set(table, row, "individuals", held, next)).Cells[2]
			l.now()
		}},
		{"add a row by name", func() {
			added := l.update(add(table, object{"sample_id": row.Cells[0], "species_id": unseen.Title, "individuals": "1"}))
			ask[[]editOutcome](l, "update", object{"table": table, "rows": []object{{"key": added.Key, "remove": added.Seen}}})
		}},
		{"paste 1000 rows", func() {
			var edits []object
			for _, r := range block {
				next := strconv.Itoa(must.Get(strconv.Atoi(*r.Cells[2])) + 1)
				edits = append(edits, object{"key": r.Key, "cells": []object{{"column": "individuals", "was": r.Cells[2], "value": next}}})
			}
			for i, outcome := range ask[[]editOutcome](l, "update", object{"table": table, "rows": edits}) {
				block[i] = *outcome.Row
			}
		}},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				c.do()
			}
		})
	}
	db := must.Get(tabletrail.Open(*surveyDir))
	defer db.Close()
	must.Do(db.Restore(b.Context(), "HEAD"))
}

// BenchmarkDesk times one decision among many clashes, and the list that follows it.
func BenchmarkDesk(b *testing.B) {
	for _, count := range []int{500, 20_000} {
		l := serveDB(b, must.Get(tabletrail.Init(b.Context(), b.TempDir())), "Ana")
		l.commit(`CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INTEGER);
			WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < ` + strconv.Itoa(count) + `) INSERT INTO t SELECT n, 'site ' || n, 0 FROM s`)
		ben, _ := l.share()
		for n, laptop := range []*laptop{l, ben} {
			laptop.commit("UPDATE t SET n = " + strconv.Itoa(n+1))
			ask[syncResult](laptop, "sync", nil)
		}
		ask[[]waitingWork](l, "waiting", object{"fetch": true})
		ask[reviewResult](l, "review", nil)
		first := ask[clashesPage](l, "clashes", nil).Clashes[0]
		b.Run("keep this/"+strconv.Itoa(count), func(b *testing.B) {
			for b.Loop() {
				l.settle(object{"filter": object{"parts": []object{{"id": first.ID, "seen": first.Seen}}}, "take": "theirs"})
				b.StopTimer()
				ask[nothing](l, "unsettle", object{"seen": l.now().Version})
				b.StartTimer()
			}
		})
		for name, filter := range map[string]object{"list": {}, "search": {"text": "site 77"}} {
			b.Run(name+"/"+strconv.Itoa(count), func(b *testing.B) {
				for b.Loop() {
					ask[clashesPage](l, "clashes", object{"filter": filter})
				}
			})
		}
	}
}
