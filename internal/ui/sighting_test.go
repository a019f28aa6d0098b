package ui

import (
	"strings"
	"testing"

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
	}
	// The edit is for the row that had the key 1 at the step see.
	for steps, isSaved := range map[string]bool{
		"add commit see change":                         true,
		"add commit see change commit change":           true,
		"add see commit":                                true,
		"add see change":                                true,
		"add see commit change commit":                  true,
		"add trade see commit change":                   true,
		"add commit trade see commit change":            true,
		"add commit see trade commit trade change":      true,
		"add commit see renumber commit":                true,
		"add commit see widen commit change":            true,
		"add see third change":                          true,
		"add see shorten":                               true,
		"add shorten see change":                        true,
		"add commit third see shorten change":           true,
		"add commit trade see shorten change":           true,
		"add see discard other":                         false,
		"add see empty other":                           false,
		"add see behead other":                          false,
		"add empty add see empty other":                 false,
		"add see change commit":                         false, // a commit drops the moves of new rows, so nothing tells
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
