package merge_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/query"
	"tabletrail/internal/repo"
)

// Several stale laptops clash over a few rows, and a curator answers in any order. Each row has a tag that nobody changes.
// An answer changes the rows that its conflict row shows, and their families. Ours leaves them as they stand, but for an orphan,
// and for what comes back with a parent. Any other row may change only if its family is asked about, as when a later branch
// must be answered again.
func TestNoAnswerChangesARowThatItsConflictRowDidNotShow(t *testing.T) {
	eachSeed(t, playTaggedSurvey)
	for name, seed := range map[string]uint64{
		"an earlier branch's answer is no answer about a child":     116,
		"an answer stands though its branch has other questions":    253,
		"a deletion that ours turned down stays out":                457,
		"a preview heeds what a later branch's answer brought back": 924,
		"a cell that was turned down leaves its row's deletion":     1985,
		"a child that went under two keys is asked about once":      2947,
		"a preview heeds the children that a later answer moved":    1923,
	} {
		t.Run(name, func(t *testing.T) { playTaggedSurvey(newLab(t), rand.New(rand.NewPCG(seed, 0))) })
	}
}

func playTaggedSurvey(l *lab, random *rand.Rand) {
	s := newTaggedSurvey(l, random)
	for range 1 + random.IntN(2) {
		for _, who := range s.crew {
			s.work(who)
		}
		s.review()
	}
}

// A taggedSurvey has sites s1, s2… and their samples c1, c2….
type taggedSurvey struct {
	*host
	random *rand.Rand
	crew   []string
	made   int
	// kin has the tags that have ever been a row's parent or child.
	kin map[string][]string
	// keys has the tag of the one row that ever has a key, by its table's name and that key.
	keys map[string][]string
}

func newTaggedSurvey(l *lab, random *rand.Rand) *taggedSurvey {
	action := []string{"ON DELETE CASCADE", "ON DELETE CASCADE", "ON DELETE SET NULL", ""}[random.IntN(4)]
	l.Log("samples have:", action)
	l.on("main").exec(`CREATE TABLE sites (id INTEGER PRIMARY KEY, tag TEXT, note TEXT, n COUNTER);
		CREATE TABLE samples (id INTEGER PRIMARY KEY, tag TEXT, site INTEGER REFERENCES sites ON UPDATE CASCADE ` + action + `, note TEXT);
		INSERT INTO sites VALUES (1, 's1', '', 0), (2, 's2', '', 0), (3, 's3', '', 0);
		INSERT INTO samples VALUES (1, 'c1', 1, ''), (2, 'c2', 1, ''), (3, 'c3', 2, '')`).commit()
	s := &taggedSurvey{host: l.host("main", false), random: random, crew: strings.Fields("ana ben cy dee eve"), made: 10, kin: map[string][]string{}, keys: map[string][]string{}}
	s.tags()
	for _, who := range s.crew {
		l.fork(who, "main")
	}
	return s
}

var taggedEdits = []string{
	"UPDATE sites SET note = '$new' WHERE id = $site", "UPDATE sites SET note = '$new' WHERE id = $site", "UPDATE sites SET note = '$new'",
	"UPDATE samples SET note = '$new' WHERE id = $sample", "UPDATE samples SET note = '$new'", "UPDATE sites SET n = n + $new WHERE id = $site",
	"DELETE FROM sites WHERE id = $site", "DELETE FROM samples WHERE site = $site; DELETE FROM sites WHERE id = $site",
	"DELETE FROM samples WHERE id = $sample", "INSERT INTO samples VALUES ($new, 'c$new', $site, '')",
	"UPDATE samples SET site = $site WHERE id = $sample", "UPDATE samples SET id = $new WHERE id = $sample", "UPDATE sites SET id = $new WHERE id = $site",
}

// work has a laptop edit and sync. Most stay stale until their next turn.
func (s *taggedSurvey) work(who string) {
	s.on(who)
	for range 1 + s.random.IntN(2) {
		s.made++
		pick := strings.NewReplacer("$new", fmt.Sprint(s.made), "$site", fmt.Sprint(1+s.random.IntN(2)), "$sample", fmt.Sprint(1+s.random.IntN(3)))
		sql := pick.Replace(taggedEdits[s.random.IntN(len(taggedEdits))])
		if s.try("BEGIN; "+sql+"; COMMIT") != nil {
			s.session.Rollback()
		} else if s.view().Dirty() {
			s.Logf("%s: %s", who, sql)
			s.commit()
			s.tags()
		}
	}
	s.land(s.head(who))
	s.at(who, s.shared)
}

// tags returns each row by its tag, and notes who is whose parent. A reference is given as its parent's tag, if that is there.
func (s *taggedSurvey) tags() map[string]string {
	rows := map[string]string{}
	for _, row := range s.rows(`SELECT tag, '', id, note, n FROM sites UNION ALL
		SELECT c.tag, ifnull(p.tag, ifnull(site, '')), c.id, c.note, '' FROM samples c LEFT JOIN sites p ON site = p.id`) {
		fields := strings.Split(row, ",")
		if rows[fields[0]] != "" {
			s.Fatalf("%s is there twice", fields[0])
		}
		rows[fields[0]] = row
		s.keys[map[byte]string{'s': "sites", 'c': "samples"}[row[0]]+fields[2]] = fields[:1]
		if tag, parent := fields[0], fields[1]; strings.HasPrefix(parent, "s") && !slices.Contains(s.kin[tag], parent) {
			s.kin[tag], s.kin[parent] = append(s.kin[tag], parent), append(s.kin[parent], tag)
		}
	}
	return rows
}

func (s *taggedSurvey) review() {
	var sources []repo.Source
	for _, c := range s.reviews {
		sources = append(sources, repo.Source{Name: c.Author, Commit: c})
	}
	s.at("curator", s.shared).edit(func(w *repo.Work) error {
		_, err := w.Review(s.Context(), sources, false, s.sign(w), "review")
		return err
	})
	for answers := 0; !s.view().Merge.IsZero(); answers++ {
		open := s.open()
		if len(open) == 0 {
			s.commit().audit()
			break
		}
		if answers > 80 {
			s.Fatal("the review never ends")
		}
		switch n := s.random.IntN(12); {
		case n == 0 || answers > 40:
			s.answer(open, query.Resolution{Take: "ours"})
		default:
			row := open[s.random.IntN(len(open))]
			s.answer([]conflict.Row{row}, query.Resolution{ID: row.ID, Take: []string{"ours", "theirs", "theirs"}[n%3]})
		}
	}
	s.shared, s.reviews = s.head("curator"), nil
}

func (s *taggedSurvey) open() (rows []conflict.Row) {
	open, err := s.view().OpenMerge(s.Context())
	s.ok(err)
	for row, err := range open.Rows(s.Context(), s.view().Data.Catalog, "", nil) {
		s.ok(err)
		s.Log("  asked:", row.Values[:8])
		rows = append(rows, row)
	}
	return rows
}

var tagPattern = regexp.MustCompile(`\b[sc]\d+\b`)

// answer gives one to some conflict rows, and checks what that changes.
func (s *taggedSurvey) answer(rows []conflict.Row, r query.Resolution) {
	before, askedBefore := s.tags(), s.shownBy(s.open())
	shown := s.shownBy(rows)
	onlyCells := !slices.Contains(slices.Concat(slices.Collect(maps.Values(shown))...), "row")
	s.Log("take", r.Take, "in", len(rows), rows[0].Values[:5], "with", before)
	_, err := s.session.Resolve(s.Context(), r)
	if errors.As(err, new(*conflict.Refusal)) && r.Take != "ours" {
		return
	}
	s.ok(err)
	after, asked := s.tags(), s.shownBy(s.open())
	for _, tag := range slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after))) {
		was, now := before[tag], after[tag]
		switch {
		case was == now:
		case r.Take == "ours" && onlyCells:
			s.Fatalf("ours in a cell made %q of %q", now, was)
		case shown[tag] == nil && (onlyCells || !s.hasKinIn(tag, shown)):
			if !s.hasKinIn(tag, asked) {
				s.Fatalf("an unshown row became %q from %q, and nothing asks", now, was)
			}
		case r.Take != "ours" || was == "" || slices.Contains(shown[tag], "foreign_key"):
		case r.ID != nil && (askedBefore[tag] != nil && shown[tag] == nil || s.hasKinIn(tag, asked)):
		case now == "" || shown[tag] == nil && strings.SplitN(was, ",", 4)[3] != strings.SplitN(now, ",", 4)[3]:
			s.Fatalf("ours made %q of %q", now, was)
		}
	}
}

// shownBy returns the kinds of some conflict rows by the tags that they are about, and "row" too unless that is just one cell.
func (s *taggedSurvey) shownBy(rows []conflict.Row) map[string][]string {
	shown := map[string][]string{}
	for _, row := range rows {
		text := func(i int) string { return string(row.Values[i].AppendText(nil)) }
		name, id := text(1), strings.Trim(text(2), "[]")
		column, kind := text(3), text(4)
		tags := tagPattern.FindAllString(text(5)+text(6)+text(7), -1)
		if len(tags) == 0 {
			tags = s.keys[name+id]
		}
		for _, tag := range tags {
			shown[tag] = append(shown[tag], kind)
			if kind != "cell" || column == "site" {
				shown[tag] = append(shown[tag], "row")
			}
		}
	}
	return shown
}

// hasKinIn reports whether a row, its parent or child, or one of theirs, is among some.
func (s *taggedSurvey) hasKinIn(tag string, some map[string][]string) bool {
	family := []string{tag}
	for range 2 {
		for _, member := range family {
			family = append(family, s.kin[member]...)
		}
	}
	return slices.ContainsFunc(family, func(member string) bool { return some[member] != nil })
}
