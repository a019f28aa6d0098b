package files

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestMeasuresInAKeyStayNumbers(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		d, rows := newDB(t, "SELECT 1"), "depth,note"
		for night, n := range random.Perm(60)[:4] {
			rows += fmt.Sprintf(" %.2f,x", float64(n*5)/100)
			if night > 0 {
				d.download(rows, ImportOptions{Source: "people", Key: []string{"depth"}})
			}
		}
		d.expect("SELECT count(*) FROM people WHERE typeof(depth) = 'real'", "4")
	}
	d := newDB(t, "SELECT 1")
	d.load("t", d.write("a.csv", lines("depth,n|1.25,1|2.50,2")), ImportOptions{Key: []string{"depth"}})
	d.load("t", d.write("b.csv", lines("depth,n|1.50,3")), update)
	d.expect("SELECT depth FROM t", "1.25 1.5 2.5")
	d.refuse("plots", d.write("c.csv", lines("plot,n|1.9,1|1.10,2")), ImportOptions{Key: []string{"plot"}}, "1.10", "plot=TEXT")
	d.load("plots", d.write("c.csv", lines("plot,n|1.1,1|1.9,2")), ImportOptions{Key: []string{"plot"}})
	d.refuse("plots", d.write("d.csv", lines("plot,n|1.10,3|1.11,4")), update, "1.10")
}

func TestNoNumberMakesAFeedsNumbersText(t *testing.T) {
	for _, first := range []string{"9", "9.5"} {
		for _, later := range []string{"1.0E7", "1E3", "-0", "+10", "+1.5", "-33.123456789012345", "10000000000000000"} {
			d := newDB(t, "SELECT 1")
			d.download("KEY,n a,"+first, fromServer)
			d.download("KEY,n a,"+first+" b,"+later, fromServer)
			d.expect("SELECT KEY FROM people WHERE typeof(n) <> 'text' AND n = "+later, "'b'")
		}
	}
}

func TestCorrectedTimesSortWithTheServersInSummer(t *testing.T) {
	const winter = "KEY,start a,2026-03-01T10:00:00.000Z b,2026-03-01T02:00:00.000Z"
	d := newDB(t, "SELECT 1")
	d.download(winter, fromServer)
	d.colleague("UPDATE people SET start = '2026-03-01 14:00' WHERE KEY = 'b'")
	d.download(winter+" c,2026-04-01T10:00:00.000+01:00", fromServer)
	d.download(winter+" c,2026-04-01T10:00:00.000+01:00 d,2026-04-02T10:00:00.000+01:00", fromServer)
	d.expect("SELECT KEY FROM people ORDER BY start", "'a' 'b' 'c' 'd'")
}

func TestOneColumnsEditsAreTakenWithoutTheRoundings(t *testing.T) {
	d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, lat REAL, kg REAL); INSERT INTO t VALUES (1, 33.123456789012, 1.25), (2, 34.123456789012, 1500)")
	d.rewrite("t.csv", lines("id,lat,kg|1,33.12345679,1.25|2,34.12345679,1.5"))
	edited := d.choose(d.ask("t", "t.csv", update, AskRespelled, "column kg"), update, "those edits")
	d.answer("t", "t.csv", edited, AskRespelled, "A program did")
	d.expect("SELECT lat, kg FROM t", "33.123456789012,1.25 34.123456789012,1.5")
}

func TestALostSecretIsAskedAboutOnce(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("KEY,village,phone a,Oak,555", ImportOptions{Source: "people", Ignore: []string{"phone"}})
	d.download("KEY,village a,Oak b,Elm", fromServer)
	d.answer("", d.write("later.csv", lines("KEY,village,goats|a,Oak,|b,Elm,|c,Ash,3")), fromServer, AskRepeat, "Everybody")
	d.commit()
	d.download("KEY,village,goats a,Oak, b,Elm, c,Ash,3 d,Fir,1", fromServer)
	d.download("KEY,village,goats,hens a,Oak,, b,Elm,, c,Ash,3, d,Fir,1, e,Yew,,7", fromServer)
	d.expect("SELECT sum(hens) FROM people", "7")
}

func TestAFileThatGrowsAtItsTopIsKnown(t *testing.T) {
	for _, old := range []int{2, 15, 16, 40} {
		var rows []string
		for n := range old + 20 {
			rows = append(rows, fmt.Sprintf("bird%d,1", n))
		}
		d := newDB(t, "CREATE TABLE t (bird TEXT, n INTEGER)")
		d.load("t", d.write("f.csv", lines("bird,n|"+strings.Join(rows[20:], "|"))), ImportOptions{})
		d.commit()
		d.ask("t", d.write("f.csv", lines("bird,n|"+strings.Join(rows, "|"))), ImportOptions{}, AskRepeat, "again")
		d.load("t", d.write("f.csv", lines("bird,n|"+strings.Join(rows[:20], "|"))), ImportOptions{})
	}
}
