package files

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestOldAnswersOutliveEveryRenamingOfTheirQuestion(t *testing.T) {
	headings := []string{"hh_size", "HH_size", "hh-size", "group-size"}
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		key := []string{"uuid:%d", "uuid:%d/member[1]"}[seed%2]
		d := newDB(t, "SELECT 1")
		var askedAs, want []string
		for night := range 6 {
			heading := headings[min(night, 1)*random.IntN(len(headings))]
			askedAs = append(askedAs, heading)
			want = append(want, fmt.Sprint(night))
			lines := []string{"KEY," + heading}
			for n, then := range askedAs {
				line := fmt.Sprintf(key+",", n)
				if then == heading {
					line += want[n]
				}
				lines = append(lines, line)
			}
			o := fromServer
			if heading == "group-size" {
				o.Columns = map[string]string{heading: "hh_size"}
			}
			if done := d.download(strings.Join(lines, " "), o); done.Conflicts > 0 {
				t.Fatalf("seed %d: the headings %q clash", seed, askedAs)
			}
			d.expect("SELECT hh_size FROM people", strings.Join(want, " "))
		}
	}
}

func TestASubmissionThatMissesARenamingKeepsItsAnswer(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("KEY,Age a,30", fromServer)
	d.download("KEY,age b,41", fromServer)
	d.download("KEY,age a, b,41", fromServer)
	d.expect("SELECT age FROM people", "30 41")
}

func TestANewHeadingWithSomeOfTheOldAnswersIsAskedAbout(t *testing.T) {
	for words, want := range map[string]string{"renamed": "30 41", "emptied": "30 NULL"} {
		d := newDB(t, "SELECT 1")
		d.download("KEY,Age a,30 b,41", fromServer)
		d.answer("", d.write("next.csv", "KEY,age\na,30\nb,\n"), fromServer, AskRepeat, words)
		d.expect("SELECT age FROM people", want)
	}
}

func TestAnOptionStaysWithTheHeadingThatItMeant(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("KEY,hh_size,hh-size,Phone a,1,2,555", ImportOptions{Source: "people", Ignore: []string{"hh_size"}})
	d.download("KEY,hh-size,Phone a,2,555 b,3,556", ImportOptions{Source: "people", Ignore: []string{"phone"}})
	d.download("KEY,hh-size,Phone a,2,555 b,3,556 c,4,557", fromServer)
	d.download("KEY,hh-size,PHONE a,2, b,3, c,4, d,5,558", fromServer)
	d.expect("SELECT * FROM people", "'a',2,555 'b',3,NULL 'c',4,NULL 'd',5,NULL")
}

func TestAFileIsKnownAfterAllItsRowsWereCorrected(t *testing.T) {
	d := newDB(t, "CREATE TABLE seen (trap TEXT, n INTEGER)")
	d.load("seen", d.write("seen.csv", "trap,n\na,1\nb,2\nc,3\n"), ImportOptions{})
	d.commit()
	d.colleague("UPDATE seen SET trap = upper(trap)")
	d.ask("seen", "seen.csv", ImportOptions{}, AskRepeat, "again")
	d.colleague("DELETE FROM seen")
	d.load("seen", "seen.csv", ImportOptions{})
}

func TestASparedAnswerIsStillTheServers(t *testing.T) {
	d := newDB(t, "SELECT 1")
	replacing := ImportOptions{Source: "people", Mode: Replace}
	d.download("KEY,Age a,30 b,41 c,52 d,63", replacing)
	d.colleague("UPDATE people SET age = NULL WHERE key > 'b'")
	d.download("KEY,age a, b, c, d, e,1", replacing)
	d.download("KEY,age a, b, c, d, e,1 f,2", replacing)
	if done := d.download("KEY,age a,31 c,52 d, e,1 f,2 g,3", replacing); done.Conflicts > 0 {
		t.Fatal("rows that only one side changed clash")
	}
	d.expect("SELECT age FROM people", "31 NULL NULL 1 2 3")
	if done := d.download("KEY,age a,31 c,52 d,64 e,1 f,2 g,3", replacing); done.Conflicts != 1 {
		t.Fatalf("a cell that both sides changed gives %d conflict rows", done.Conflicts)
	}
}

func TestAServersEmptyingIsSeenHoweverARespellingIsCutIntoNights(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 1))
		d := newDB(t, "SELECT 1")
		rows := []string{"a,1", "b,2", "c,3", "d,4"}
		d.download("KEY,Age "+strings.Join(rows, " "), fromServer)
		for night := range 1 + random.IntN(3) {
			rows = append(rows, fmt.Sprintf("e%d,5", night))
			some := rows[random.IntN(len(rows)):]
			d.download("KEY,age "+strings.Join(some, " "), fromServer)
		}
		emptied := random.IntN(len(rows))
		key, _, _ := strings.Cut(rows[emptied], ",")
		rows[emptied] = key + ","
		whole := d.write("whole.csv", "KEY,age\n"+strings.Join(rows, "\n")+"\nf,6\n")
		if _, err := ImportFile(t.Context(), d.repo, "", d.path(whole), fromServer); err != nil {
			d.answer("", whole, fromServer, AskRepeat, "emptied")
		}
		d.expect("SELECT key FROM people WHERE age IS NULL", "'"+key+"'")
	}
}

func TestAHeadingThatOnceRepeatedAnOldAnswerIsAskedAboutLater(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("KEY,Age a,30 b,41", fromServer)
	d.download("KEY,age a,30 c,1", fromServer)
	d.answer("", d.write("next.csv", "KEY,age\na,\nd,2\n"), fromServer, AskRepeat, "emptied")
	d.expect("SELECT age FROM people", "NULL 41 1 2")
}

func TestASubmissionThatReturnsWithoutItsOldAnswerIsAskedAbout(t *testing.T) {
	replacing := ImportOptions{Source: "people", Mode: Replace}
	for _, nights := range [][]string{
		{"KEY,age a, b, c,1", "KEY,age a, c,1 d,2"},
		{"KEY,age a, c,1 d,2"},
		{"KEY,Age a,30 c,"},
	} {
		d := newDB(t, "SELECT 1")
		d.download("KEY,Age a,30 b,41", replacing)
		for _, lines := range nights {
			d.download(lines, replacing)
		}
		d.answer("", d.write("back.csv", "KEY,age\na,\nb,\nc,1\nd,2\n"), replacing, AskRepeat, "without their old answers")
		d.commit()
		d.download("KEY,age a, b, c,1 d,2 e,", replacing)
		d.expect("SELECT age FROM people", "30 NULL 1 2 NULL")
	}
}
