package ui

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"time"

	"tabletrail"
)

const (
	// sqlRows is the most rows that the SQL box shows.
	sqlRows = 500
	// copiedRows and copiedBytes are the most of a result that can be copied.
	copiedRows  = 100_000
	copiedBytes = 32 << 20
	// countingTime is how long a result's rows are counted.
	countingTime = 30 * time.Second
)

type sqlResult struct {
	// Columns and Rows are those of the last statement that has any. More means that rows were left out.
	Columns []column `json:"columns"`
	Rows    [][]cell `json:"rows"`
	More    bool     `json:"more"`
	// Results counts the statements that have columns.
	Results int `json:"results"`
	// Effects is nil if the script only reads.
	Effects *effects `json:"effects"`
	refusals
	// Note is what the person must know of a column that the script makes private.
	Note string `json:"note,omitempty"`
}

// runSQL runs a script, all or nothing. One that writes is only tried, unless Seen is that of its trial.
// That starts with the seed of the trial's random values.
func runSQL(ctx context.Context, db *tabletrail.DB, in struct{ SQL, Seen string }) (result sqlResult, err error) {
	if tabletrail.LeavesTransactionOpen(in.SQL) {
		return sqlResult{}, errors.New("the script begins a transaction that it doesn't end")
	}
	seed, seen, isSeeded := strings.Cut(in.Seen, " ")
	if !isSeeded {
		seed, seen = rand.Text(), in.Seen
	}
	session := db.Session(tabletrail.SessionOptions{Confirm: func(before, after *tabletrail.State) error {
		result.Effects = &effects{}
		err := result.Effects.approve(ctx, before, after, in.SQL, seen)
		result.Effects.Seen = seed + " " + result.Effects.Seen
		return err
	}})
	defer session.Close()
	session.Seed(seed)
	done, err := session.Run(ctx, in.SQL, result.read)
	result.refusals = refusalsOf(done.Refused)
	result.Note = done.PrivateNote()
	return result, unlessTried(err)
}

// countSQL returns how many rows a script that only reads gives, or -1 if that takes too long to find.
func countSQL(ctx context.Context, db *tabletrail.DB, in struct{ SQL string }) (count int64, err error) {
	counting, cancel := context.WithTimeout(ctx, countingTime)
	defer cancel()
	// SQLite counts one query without making its rows. Any other script is read through.
	err = readSQL(counting, db, "SELECT count(*) FROM ("+strings.TrimRight(in.SQL, "; \t\r\n")+"\n)", func(rows *tabletrail.Rows) error {
		if rows.Next() {
			count, _ = rows.Values()[0].Any().(int64)
		}
		return rows.Close()
	})
	if err != nil {
		err = readSQL(counting, db, in.SQL, func(rows *tabletrail.Rows) error {
			count = 0
			for rows.Next() {
				count++
			}
			return rows.Close()
		})
	}
	if counting.Err() != nil {
		return -1, ctx.Err()
	}
	return count, err
}

// wholeSQL returns all of the result of a script that only reads, with no value cut short.
func wholeSQL(ctx context.Context, db *tabletrail.DB, in struct{ SQL string }) (result sqlResult, err error) {
	err = readSQL(ctx, db, in.SQL, func(rows *tabletrail.Rows) error {
		result = sqlResult{Columns: columnsOf(rows.Columns()), Rows: [][]cell{}}
		for size := 0; rows.Next(); {
			for _, v := range rows.Values() {
				size += len(v.Text())
			}
			if len(result.Rows) == copiedRows || size > copiedBytes {
				return errors.Join(errors.New("that is too much to copy: download it instead"), rows.Close())
			}
			result.Rows = append(result.Rows, clipAll(rows.Values(), copiedBytes))
		}
		return rows.Close()
	})
	return result, err
}

func readSQL(ctx context.Context, db *tabletrail.DB, script string, read func(*tabletrail.Rows) error) error {
	session := db.Session(tabletrail.SessionOptions{Confirm: func(_, _ *tabletrail.State) error { return errors.New("the script changes the tables") }})
	defer session.Close()
	_, err := session.Run(ctx, script, read)
	return err
}

func (r *sqlResult) read(rows *tabletrail.Rows) error {
	*r = sqlResult{Columns: columnsOf(rows.Columns()), Rows: [][]cell{}, Results: r.Results + 1}
	for rows.Next() {
		if len(r.Rows) == sqlRows {
			r.More = true
			break
		}
		r.Rows = append(r.Rows, clipAll(rows.Values(), 10*gridBytes))
	}
	return rows.Close()
}
