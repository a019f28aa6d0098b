package files_test

import (
	"archive/zip"
	"bytes"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

func TestMain(m *testing.M) { apitest.Main(m) }

// answerKinds are what a question may get. The first two answers of each are the usual ones, and suggest too narrow a type.
var answerKinds = [][]string{
	{"2", "11", "2.5", "about 4", "007"},
	{"2.5", "3", "1.25", "n/k", "8901410321111851073"},
	{"7700900001", "12", "+447700900123", "12E3"},
	{"1", "2", "1,2", "2 3"},
	{"2026-01-05T10:00:00.000+00:00", "2026-02-01T23:30:00.000Z", "2026-04-01T00:30:00.000+01:00"},
	{"2026-01-05", "2026-02-01", "spring"},
	{"oak", "elm", "7"},
}

type member struct {
	name, sex string
	doses     int
}

type submission struct {
	key     string
	edits   int
	answers map[int]string
	members []member
}

// A server plays ODK Central, with one form of households, their members, and those members' doses.
type server struct {
	*rand.Rand
	questions   [][]string
	submissions []*submission
	people      int
}

func (s *server) addQuestion() {
	s.questions = append(s.questions, answerKinds[s.IntN(len(answerKinds))])
}

func (s *server) addMember(to *submission) {
	s.people++
	to.members = append(to.members, member{fmt.Sprint("person", s.people), []string{"f", "m"}[s.IntN(2)], s.IntN(2)})
}

// fill answers some of the questions that are still open.
func (s *server) fill(sub *submission) {
	for i, answers := range s.questions {
		if s.IntN(5) > 0 {
			answers = answers[:2]
		}
		if sub.answers[i] == "" && s.IntN(4) > 0 {
			sub.answers[i] = answers[s.IntN(len(answers))]
		}
	}
}

// day edits some submissions, which it returns, and adds one.
func (s *server) day() (edited []string) {
	if s.IntN(3) == 0 {
		s.addQuestion()
	}
	for _, sub := range s.submissions {
		switch n := s.IntN(9); {
		case n == 0:
			s.fill(sub)
		case n == 1:
			s.addMember(sub)
		case n == 2 && len(sub.members) > 0:
			at := s.IntN(len(sub.members))
			sub.members = slices.Delete(sub.members, at, at+1)
		default:
			continue
		}
		sub.edits++
		edited = append(edited, sub.key)
	}
	sub := &submission{key: fmt.Sprint("uuid:", len(s.submissions)), answers: map[int]string{}}
	s.fill(sub)
	for range 2 + s.IntN(3) {
		s.addMember(sub)
	}
	sub.members[0].doses = 1
	s.submissions = append(s.submissions, sub)
	return edited
}

// download writes the zip, and returns whose row each key of the repeats is.
func (s *server) download(path string) map[string]string {
	headings := []string{"KEY", "Edits"}
	for i := range s.questions {
		headings = append(headings, fmt.Sprint("q", i))
	}
	form := [][]string{headings}
	members := [][]string{{"name", "sex", "PARENT_KEY", "KEY"}}
	doses := [][]string{{"drug", "PARENT_KEY", "KEY"}}
	owners := map[string]string{}
	for _, sub := range s.submissions {
		row := []string{sub.key, fmt.Sprint(sub.edits)}
		for i := range s.questions {
			row = append(row, sub.answers[i])
		}
		form = append(form, row)
		for i, m := range sub.members {
			key := fmt.Sprintf("%s/member[%d]", sub.key, i+1)
			members = append(members, []string{m.name, m.sex, sub.key, key})
			owners[key] = m.name
			if m.doses > 0 {
				doses = append(doses, []string{"iron", key, key + "/dose[1]"})
				owners[key+"/dose[1]"] = m.name
			}
		}
	}
	var data bytes.Buffer
	archive := zip.NewWriter(&data)
	for name, rows := range map[string][][]string{"h.csv": form, "h-member.csv": members, "h-dose.csv": doses} {
		must.Do(csv.NewWriter(must.Get(archive.Create(name))).WriteAll(rows))
	}
	must.Do(archive.Close())
	must.Do(os.WriteFile(path, data.Bytes(), 0o600))
	return owners
}

// listOf returns an expression for each row of a table, in order.
func listOf(p apitest.Person, expression, from string) []string {
	all := apitest.One(p.DB.SQL(), fmt.Sprintf("SELECT ifnull(group_concat(%s, ';' ORDER BY KEY), '') FROM %s", expression, from)).(string)
	return strings.FieldsFunc(all, func(r rune) bool { return r == ';' })
}

// marks returns those that the office has made in the repeats, each as a key and the name of the person that it was made for.
func marks(p apitest.Person) []string {
	const mark = "KEY || ' ' || mark"
	return slices.Concat(listOf(p, mark, "h_member"), listOf(p, mark, "h_dose"))
}

// A feed is some nights of one form, which two laptops take turns to import.
type feed struct {
	*testing.T
	*server
	path string
}

// night imports the next download. Only a mark in a submission that was edited may clash or go, and none may change hands.
func (f feed) night(p apitest.Person) {
	edited := f.day()
	owners := f.download(f.path)
	p.Sync()
	before := marks(p)
	safe := slices.DeleteFunc(slices.Clone(before), func(mark string) bool { return slices.Contains(edited, strings.Split(mark, "/")[0]) })
	done := must.Get(p.DB.Import(f.Context(), "", f.path, tabletrail.ImportOptions{Source: "h", SameAs: "none"}))
	switch {
	case done.Conflicts == 0:
		safe = before
	case len(safe) == len(before):
		f.Fatalf("an ordinary night has %d conflict rows", done.Conflicts)
	default:
		must.Get(p.DB.Resolve(f.Context(), tabletrail.ResolveOptions{Take: "theirs"}))
	}
	p.Commit("")
	after := marks(p)
	for _, mark := range after {
		if key, name, _ := strings.Cut(mark, " "); owners[key] != name {
			f.Fatalf("the mark of %s is on %s, which is %s", name, key, owners[key])
		}
	}
	for _, mark := range safe {
		if !slices.Contains(after, mark) {
			f.Fatalf("the mark %s has gone unasked", mark)
		}
	}
	key := fmt.Sprintf("%s/member[%d]", f.submissions[len(f.submissions)-1].key, 1+f.IntN(2))
	p.Commit(fmt.Sprintf("UPDATE h_member SET mark = '%s' WHERE KEY = '%s'; UPDATE h_dose SET mark = '%[1]s' WHERE PARENT_KEY = '%[2]s'", owners[key], key))
	p.Sync()
}

func TestAFeedGivesTheSameHoweverItIsCutIntoNights(t *testing.T) {
	first := tabletrail.ImportOptions{Source: "h", Ignore: []string{"member.name"}}
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := feed{T: t, server: &server{Rand: rand.New(rand.NewPCG(seed, 0))}, path: filepath.Join(t.TempDir(), "h.zip")}
			team := apitest.NewTeam(t, 2, "CREATE TABLE other (id INTEGER PRIMARY KEY)")
			office := apitest.Person{T: t, DB: team[0]}
			for range 3 {
				f.addQuestion()
			}
			f.day()
			f.download(f.path)
			must.Get(office.DB.Import(t.Context(), "", f.path, first))
			office.Commit("ALTER TABLE h_member ADD mark TEXT; ALTER TABLE h_dose ADD mark TEXT")
			office.Sync()
			for range 8 {
				f.night(apitest.Person{T: t, DB: team[f.IntN(2)]})
			}

			office.Sync()
			must.Get(office.DB.Import(t.Context(), "", f.path, tabletrail.ImportOptions{Source: "once"}))
			compare := func(expression, part string) {
				if got, want := listOf(office, expression, "h"+part), listOf(office, expression, "once"+part); !slices.Equal(got, want) {
					t.Errorf("the nights give %q for %s, and one import gives %q", got, expression, want)
				}
			}
			for i := range f.questions {
				compare(fmt.Sprintf("quote(q%d)", i), "")
			}
			compare("KEY || sex", "_member")
			compare("KEY", "_dose")
		})
	}
}
