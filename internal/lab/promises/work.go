package promises

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/judge/ledger"
)

// present is the value of a place that is some rows which a work inserted, and deleted that of a block of stock that has gone.
const (
	present = "present"
	deleted = "deleted"
)

func (l *laptop) newWork() *judge.Work {
	w := &judge.Work{Name: fmt.Sprint("work-", l.serial.Add(1))}
	l.note(func(r *judge.Record) { r.Works = append(r.Works, w) })
	return w
}

// A draft is a work, with the statements that make it.
type draft struct {
	*judge.Work
	statements []string
	// replaces is the place whose value it replaces, if any. Its script prints that value.
	replaces ledger.Place
}

func (l *laptop) newDraft() *draft {
	d := &draft{Work: l.newWork()}
	d.Writes = map[ledger.Place]ledger.Write{}
	return d
}

// saw notes which value its author thinks that it replaces, if it replaces any.
func (d *draft) saw(value string) {
	if write, replaces := d.Writes[d.replaces]; replaces {
		write.Saw = value
		d.Writes[d.replaces] = write
	}
}

func (d *draft) add(format string, args ...any) {
	d.statements = append(d.statements, fmt.Sprintf(format, args...))
}

// edit changes the working set: new rows with made-up keys, COUNTERs, and with the given chance a cell that others
// change too.
func (l *laptop) edit(clash float64, plan func(...string) *plan) *judge.Work {
	return l.carryOut(l.drawEdit(clash), plan)
}

// carryOut runs a draft's statements, and tries again if it is killed too soon.
func (l *laptop) carryOut(d *draft, plan func(...string) *plan) *judge.Work {
	if d.replaces.Table != "" {
		plan = l.local // what it saw is needed
	}
	for {
		p := plan("sql")
		p.stdin = strings.Join(d.statements, ";\n")
		out := l.execute(p)
		if p.Exit != judge.Done && p.Exit != judge.Killed {
			l.must(fmt.Errorf("%v: %s", p.Call, p.Stderr))
		}
		if d.replaces.Table != "" {
			var saw struct{ Rows [1]struct{ Saw string } }
			l.must(json.Unmarshal(out, &saw))
			d.saw(saw.Rows[0].Saw)
		}
		if p.Exit == judge.Done || l.unfinished() {
			return d.Work
		}
	}
}

func (l *laptop) drawEdit(clash float64) *draft {
	d := l.newDraft()
	l.drawSamples(d)
	if l.plays(Photos) {
		l.drawPhoto(d)
	}
	row := 1 + l.rng.IntN(cells)
	switch {
	case !l.chance(clash):
	case l.plays(Typed) && l.chance(0.3):
		d.replace(row, "n", ledger.Write{Kind: ledger.Types, Value: l.typedCount()})
	default:
		d.replace(row, "v", ledger.Write{Value: d.Name})
	}
	if d.replaces.Column != "n" && l.chance(0.3) {
		d.addTo("cells", row, l.amount())
	}
	if l.plays(Rules) && l.role != pusher {
		l.drawForRules(d)
	}
	// A new column clashes with nothing, but a rule would hold it, and a rejection would drop it.
	if !l.plays(Rules) && !l.plays(Rejections) && l.chance(0.02) {
		table := []string{judge.Samples, "tallies", "cells"}[l.rng.IntN(3)]
		d.add(`ALTER TABLE %s ADD COLUMN "%s" INTEGER DEFAULT 7`, table, d.Name)
		d.Alters = table
	}
	return d
}

// drawSamples adds samples, and adds to the tally that they refer to. Nobody ever types a tally.
func (l *laptop) drawSamples(d *draft) {
	rows, photoBytes := l.drawSize()
	tally := d.insertSamples(rows, photoBytes, l.rng)
	d.addTo("tallies", tally, l.amount())
}

// insertSamples returns the tally that they refer to.
func (d *draft) insertSamples(rows int64, photoBytes int, rng *rand.Rand) (tally int) {
	weight := rng.Int64N(1 << 36)
	tally = 1 + rng.IntN(tallies)
	d.Rows = rows
	d.Sum = rows*weight + rows*(rows+1)/2
	d.Writes[ledger.Place{Table: judge.Samples, Row: d.Name}] = ledger.Write{Value: present}
	d.add("INSERT INTO samples (work, weight, tally, photo) SELECT '%s', %d + i, %d, randomblob(%d) FROM %s",
		d.Name, weight, tally, photoBytes, upTo(rows))
	return tally
}

// drawSize gives packs that fit in the manifest, packs that don't, and now and then one too large for a ticket, or a bulk load.
func (l *laptop) drawSize() (rows int64, photoBytes int) {
	few := 1 + l.rng.Int64N(8)
	switch {
	case l.chance(0.5):
		return 20 + l.rng.Int64N(100), 64
	case l.chance(0.02):
		return 300, 2000
	case l.chance(0.01):
		return 21_000, 1
	}
	return few, 8
}

// drawForRules now and then adds a species, adds to the stock, or deletes a block of it that nobody else will.
func (l *laptop) drawForRules(d *draft) {
	for _, table := range []string{"species", "stock"} {
		if l.chance(0.06) {
			d.add("INSERT INTO %s (work) VALUES ('%s')", table, d.Name)
			d.Writes[ledger.Place{Table: table, Row: d.Name}] = ledger.Write{Value: present}
		}
	}
	if !l.chance(0.08) {
		return
	}
	if block := l.culled.Add(1); block <= blocks {
		d.add("DELETE FROM stock WHERE work = '%s'", blockName(block))
		d.add("INSERT INTO stock (work) SELECT '%s' WHERE '%[1]s' NOT IN (SELECT work FROM stock)", d.Name)
		d.Writes[ledger.Place{Table: "stock", Row: blockName(block)}] = ledger.Write{Value: deleted, Deletes: blockSize(block)}
		d.Writes[ledger.Place{Table: "stock", Row: d.Name}] = ledger.Write{Value: present}
	}
}

// amount is an addition that no others come to, and typedCount a count that no additions do.
func (l *laptop) amount() int64 { return 1 + l.rng.Int64N(1<<24) }

func (l *laptop) typedCount() string { return strconv.FormatUint(l.serial.Add(1)<<40, 10) }

func (d *draft) addTo(table string, row int, n int64) {
	d.add("UPDATE %s SET n = n + %d WHERE k = %d", table, n, row)
	d.Writes[ledger.Place{Table: table, Row: strconv.Itoa(row), Column: "n"}] = ledger.Write{Kind: ledger.Adds, Value: strconv.FormatInt(n, 10)}
}

func (d *draft) replace(row int, column string, w ledger.Write) {
	d.replaces = ledger.Place{Table: "cells", Row: strconv.Itoa(row), Column: column}
	d.Writes[d.replaces] = w
	d.add("SELECT CAST(nullif(%s, 0) AS TEXT) AS saw FROM cells WHERE k = %d", column, row)
	d.add("UPDATE cells SET %s = %s WHERE k = %d", column, literal(d.replaces, w.Value), row)
}

// literal returns a value for a place as SQL.
func literal(p ledger.Place, value string) string {
	if p.Column == "n" {
		return value
	}
	return "'" + value + "'"
}

// commit commits the working set under the work's name, trying again if it is killed too soon.
func (l *laptop) commit(w *judge.Work) {
	for l.call(l.risky("commit", "-m", w.Name)).Exit == judge.Killed && l.unfinished() {
		continue
	}
}

func (l *laptop) work(clash float64) { l.commit(l.edit(clash, l.risky)) }
