package ui

import (
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
)

func TestAnEditGoesOnlyToTheRowThatWasSeen(t *testing.T) {
	scripts := map[string]string{
		"add":      "INSERT INTO t (id, a) VALUES (1, 10), (2, 20)",
		"change":   "UPDATE t SET a = a + 1",
		"level":    "UPDATE t SET a = 0",
		"trade":    "UPDATE t SET id = 9 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 9",
		"renumber": "UPDATE t SET id = 3 WHERE id = 2",
		"widen":    "ALTER TABLE t ADD COLUMN c TEXT",
		"third":    "INSERT INTO t (id, a) VALUES (3, 30)",
		"shorten":  "DELETE FROM t WHERE id > 1",
		"behead":   "DELETE FROM t WHERE id = 1; INSERT INTO t (id) VALUES (4)",
		"other":    "INSERT INTO t (id, a) VALUES (1, 99)",
		"empty":    "DELETE FROM t",
		"retype":   "DELETE FROM t WHERE id < 3; INSERT INTO t (id, a) VALUES (1, 20), (2, 10)",
		"reload":   "DELETE FROM t; INSERT INTO t (id, a) VALUES (1, 20), (2, 10)",
		"replace":  "REPLACE INTO t (id, a) VALUES (1, 20), (2, 10)",
		"refill":   "CREATE TABLE c AS SELECT 3 - id AS id, a FROM t; DELETE FROM t; INSERT INTO t (id, a) SELECT id, a FROM c; DROP TABLE c",
		"second":   "REPLACE INTO t (id, a) VALUES (2, 22)",
		"upsert":   "INSERT INTO t (id, a) VALUES (1, 11) ON CONFLICT DO UPDATE SET a = excluded.a",
		"many":     "WITH RECURSIVE s(n) AS (SELECT 10 UNION ALL SELECT n + 1 FROM s WHERE n < 60) INSERT INTO t (id) SELECT n FROM s",
	}
	// The edit is for the row that had the key 1 at the step see.
	for steps, isSaved := range map[string]bool{
		"add commit see change":                         true,
		"add commit see change commit change":           true,
		"add see commit":                                true,
		"add see change":                                true,
		"add see commit change commit":                  true,
		"add see change commit":                         true,
		"add commit trade see commit change":            true,
		"add commit see trade commit trade change":      true,
		"add commit see renumber commit":                true,
		"add commit see widen commit change":            true,
		"add see third change":                          true,
		"add see shorten":                               true,
		"add shorten see change":                        true,
		"add commit third see shorten change":           true,
		"add commit trade see shorten change":           true,
		"add see shorten change":                        true,
		"add third see change shorten change":           true,
		"add see second change":                         true,
		"add see upsert":                                true,
		"add commit see upsert commit":                  true,
		"add commit see second commit":                  true,
		"add commit see second change":                  true,
		"add commit retype see change":                  true,
		"add commit retype commit see change commit":    true,
		"add commit see empty add third commit":         true,
		"add commit see shorten change commit":          true,
		"add see retype":                                false,
		"add see reload":                                false,
		"add see replace":                               false,
		"add see retype commit":                         false,
		"add see commit retype commit":                  false,
		"add commit see retype":                         false,
		"add commit see retype commit":                  false,
		"add commit see reload":                         false,
		"add commit see reload commit change commit":    false,
		"add commit see replace":                        false,
		"add commit see replace commit":                 false,
		"add commit see refill":                         false,
		"add commit see refill commit":                  false,
		"add commit see empty other commit":             false,
		"add commit change see retype":                  false,
		"add commit see retype commit undo":             false,
		"add many see behead other shorten":             false,
		"add see discard other":                         false,
		"add see empty other":                           false,
		"add see behead other":                          false,
		"add empty add see empty other":                 false,
		"add trade see commit change":                   false, // a commit forgets the former keys of new rows
		"add commit see trade":                          false,
		"add commit see trade commit":                   false,
		"add see trade":                                 false,
		"add see trade commit":                          false,
		"add see commit trade commit":                   false,
		"add commit trade see discard":                  false,
		"add level commit see change trade":             false,
		"add commit see empty commit add change":        false,
		"add commit see empty commit add change commit": false,
	} {
		t.Run(steps, func(t *testing.T) {
			l := start(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER)")
			var seen shownRow
			for step := range strings.FieldsSeq(steps) {
				switch step {
				case "see":
					seen = l.rows("t")[0]
				case "commit":
					must.Get(l.db.Commit(t.Context(), "Edit"))
				case "undo":
					must.Get(l.db.Undo(t.Context(), tabletrail.UndoOptions{}))
				case "discard":
					must.Do(l.db.Restore(t.Context(), "HEAD"))
				default:
					l.exec(scripts[step])
				}
			}
			request := object{"table": "t", "rows": []object{{"key": seen.Key, "sighting": seen.Sighting, "cells": []object{{"column": "b", "value": "5"}}}}}
			if isSaved {
				l.update(request)
				l.holds("SELECT id FROM t WHERE b = 5", "1")
			} else {
				l.refusesEdit(request, "strayed")
			}
		})
	}
}
