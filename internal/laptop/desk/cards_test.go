package desk_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

var reviews = flag.Int("reviews", 16, "how many random reviews to answer")

// A row's tag is never changed, and a sample's starts with that of its site.
const taggedSurvey = `
CREATE TABLE sites (id INTEGER PRIMARY KEY, tag TEXT, ring INT UNIQUE, note TEXT, n COUNTER CHECK (n < 100));
CREATE TABLE samples (id INTEGER PRIMARY KEY, tag TEXT, site INT REFERENCES sites ON DELETE CASCADE ON UPDATE CASCADE, note TEXT, n COUNTER);
INSERT INTO sites VALUES (1, 'weir', 1, 'a', 5), (2, 'ford', 2, 'a', 5);
INSERT INTO samples VALUES (1, 'weir-1', 1, 'a', 5), (2, 'ford-2', 2, 'a', 5)`

// taggedChange returns a change to taggedSurvey. It may be refused.
func taggedChange(random *rand.Rand) string {
	one := func(options ...string) string { return options[random.IntN(len(options))] }
	change := one(
		"UPDATE $table SET note = '$any' WHERE id = $old", "UPDATE $table SET note = 'b' WHERE id = $old",
		"UPDATE $table SET n = $any WHERE id = $old", "UPDATE $table SET n = n + $any WHERE id = $old",
		"DELETE FROM $table WHERE id = $old", "DELETE FROM $table WHERE id = $old",
		"UPDATE sites SET ring = $new WHERE id = $old", "UPDATE $table SET id = $new WHERE id = $old",
		"INSERT INTO samples (tag, site, n) VALUES ((SELECT tag FROM sites WHERE id = $old) || '-$tag', $old, 1)",
	)
	return strings.NewReplacer(
		"$table", one("sites", "sites", "samples"), "$old", one("1", "1", "2"), "$new", one("3", "4"),
		"$any", strconv.Itoa(1+random.IntN(60)), "$tag", strconv.Itoa(random.Int()),
	).Replace(change)
}

// reviewOfThree has the office and three laptops work apart, and opens the review of what waits.
func reviewOfThree(t *testing.T, work func(laptop int, db *tabletrail.DB)) *tabletrail.DB {
	team := apitest.NewTeam(t, 4, taggedSurvey)
	for i, db := range team {
		db.Author = []string{"office", "ana", "ben", "dan"}[i]
		work(i, db)
		must.Get(db.Sync(t.Context(), tabletrail.SyncOptions{Message: "Work"}))
	}
	must.Get(team[0].Review(t.Context(), tabletrail.ReviewOptions{}))
	return team[0]
}

func cardsOf(t *testing.T, db *tabletrail.DB) (cards []tabletrail.Conflict) {
	for c, err := range must.Get(db.State()).Conflicts(t.Context()) {
		must.Do(err)
		cards = append(cards, *c)
	}
	return cards
}

func cardOf(t *testing.T, db *tabletrail.DB, author string) tabletrail.Conflict {
	cards := cardsOf(t, db)
	return cards[slices.IndexFunc(cards, func(c tabletrail.Conflict) bool { return c.TheirAuthor == author })]
}

// holds reports whether the tables hold what a card showed for an answer. Rows go by their tags, since keys may change.
func holds(db *tabletrail.DB, c tabletrail.Conflict, tag, shown string) bool {
	has := func(table, condition string, args ...any) bool {
		return apitest.One(db.SQL(), "SELECT count(*) FROM "+table+" WHERE "+condition, args...) == int64(1)
	}
	if c.Column != "" {
		return c.Column == "site" || has(c.Table, "tag = ? AND ifnull("+c.Column+", '') || '' = ?", tag, shown) || shown == "" && !has(c.Table, "tag = ?", tag)
	}
	kept := map[any]bool{}
	for table, rows := range rowsOn(c, shown) {
		for _, row := range rows {
			kept[row["tag"]] = true
			if !has(table, "tag = ? AND note IS ? AND n IS ?", row["tag"], row["note"], row["n"]) {
				return false
			}
		}
	}
	for table, rows := range rowsOn(c, c.Sides[tabletrail.Ours].Text()) {
		if slices.ContainsFunc(rows, func(row map[string]any) bool { return !kept[row["tag"]] && has(table, "tag = ?", row["tag"]) }) {
			return false
		}
	}
	return true
}

// rowsOn returns the rows that one side of a delete conflict or a tangle shows, by table.
func rowsOn(c tabletrail.Conflict, side string) (rows map[string][]map[string]any) {
	if side != "" && c.Kind != "tangle" {
		side = fmt.Sprintf("{%q: [%s]}", c.Table, side)
	}
	must.Do(json.Unmarshal([]byte(cmp.Or(side, "{}")), &rows))
	return rows
}

// tagAt returns the tag of the row that a card over one column is about, as the branch in question knows it.
func tagAt(t *testing.T, db *tabletrail.DB, c tabletrail.Conflict) string {
	state := must.Get(db.State())
	for _, version := range []*tabletrail.Snapshot{must.Get(state.At(t.Context(), c.Source)), state.Working()} {
		if row := must.Get(must.Get(version.Table(c.Table)).RowByKey(c.RowKey)); row != nil {
			return row.Values[1].Text()
		}
	}
	return ""
}

// answerCard gives a card an answer by its ID or through SQL, and returns what the card showed for that.
func answerCard(t *testing.T, db *tabletrail.DB, c tabletrail.Conflict, take string, bySQL bool) (shown string, err error) {
	o := tabletrail.ResolveOptions{Take: take, ID: c.ID}
	set := "take = '" + take + "'"
	switch take {
	case "add":
		shown = c.Sum.Text()
	case "value":
		shown = "7"
		set = "value = 7"
		o.Take = ""
		o.Value = func(tabletrail.Column) (tabletrail.Value, error) { return tabletrail.ValueOf(7) }
	default:
		shown = c.Sides[slices.Index([]string{"base", "ours", "theirs"}, take)].Text()
	}
	if bySQL {
		const where = " WHERE source = ? AND table_name = ? AND row_key = ? AND ifnull(column_name, '') = ? AND kind = ?"
		_, err = db.Exec(t.Context(), "UPDATE trail_conflicts SET "+set+where, c.Source, c.Table, c.RowKey, c.Column, c.Kind)
	} else {
		_, err = db.Resolve(t.Context(), o)
	}
	return shown, err
}

func answersTo(c tabletrail.Conflict) []string {
	takes := []string{"ours", "theirs", "theirs"}
	if !c.Sides[tabletrail.Base].IsNull() {
		takes = append(takes, "base", "base")
	}
	if c.CanAdd {
		takes = append(takes, "add", "add")
	}
	if c.Kind == "cell" && c.Column != "site" {
		takes = append(takes, "value")
	}
	return takes
}

// After each answer the tables hold what its card showed. A broken constraint may instead ask again.
func TestRandomAnswersGiveWhatTheirCardsShow(t *testing.T) {
	for seed := range *reviews {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 48))
			db := reviewOfThree(t, func(laptop int, db *tabletrail.DB) {
				for range 3 {
					change := taggedChange(random)
					_, err := db.Exec(t.Context(), change)
					t.Log(laptop, change, err)
				}
			})
			answerAtRandom(t, db, random)
			apitest.WantAnswers(t, db, map[string]string{
				"SELECT count(*) - count(DISTINCT tag) FROM (SELECT tag FROM sites UNION ALL SELECT tag FROM samples)":             "0",
				"SELECT count(*) FROM samples LEFT JOIN sites ON sites.id = site WHERE sites.tag IS NOT substr(samples.tag, 1, 4)": "0",
			})
		})
	}
}

func answerAtRandom(t *testing.T, db *tabletrail.DB, random *rand.Rand) {
	for answers := 0; ; answers++ {
		cards := cardsOf(t, db)
		if len(cards) == 0 {
			return
		}
		if answers == 200 {
			t.Fatal("the review doesn't end")
		}
		c := cards[random.IntN(len(cards))]
		takes := answersTo(c)
		take := takes[random.IntN(len(takes))]
		tag := tagAt(t, db, c)
		shown, err := answerCard(t, db, c, take, random.IntN(2) == 0)
		t.Logf("%s for %s: %s %s %s %s %v: %v", take, c.TheirAuthor, c.Kind, c.Table, c.RowKey, c.Column, c.Sides, err)
		isRefused := errors.Is(err, tabletrail.ErrNotAsShown) || errors.Is(err, tabletrail.ErrFinal)
		if isRefused && take != "ours" || take == "base" && strings.Contains(fmt.Sprint(err), "no one base") {
			continue
		} else if err != nil {
			t.Fatal(err)
		}
		isPlain := c.Kind == "cell" || c.Kind == "delete"
		asksAgain := slices.ContainsFunc(cardsOf(t, db), func(now tabletrail.Conflict) bool {
			return now.Table == c.Table && now.RowKey == c.RowKey && (now.Source == c.Source || !isPlain) || now.Kind == "tangle" && !isPlain
		})
		if !asksAgain && !holds(db, c, tag, shown) {
			t.Fatalf("the tables lack %q, which the card showed", shown)
		}
	}
}

func TestADeletionThatMeetsTwoEditsGivesWhatTheCardShows(t *testing.T) {
	const deletion = "DELETE FROM samples"
	const note = "UPDATE samples SET note = 'b'"
	const thirty = "UPDATE samples SET n = 30"
	const forty = "UPDATE samples SET n = 40"
	for name, story := range map[string]struct {
		work  [3]string
		first string // Dan's card gets this answer first, if any
	}{
		"the later edit was kept": {[3]string{deletion, thirty, forty}, "theirs"},
		"the later edit is open":  {[3]string{deletion, note, forty}, ""},
		"the deletion was kept":   {[3]string{"UPDATE samples SET n = 20", thirty, deletion}, "theirs"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			db := reviewOfThree(t, func(laptop int, db *tabletrail.DB) {
				if laptop > 0 {
					must.Get(db.Exec(t.Context(), story.work[laptop-1]+" WHERE id = 1"))
				}
			})
			if story.first != "" {
				must.Get(answerCard(t, db, cardOf(t, db, "dan"), story.first, false))
			}
			must.Get(answerCard(t, db, cardOf(t, db, "ben"), "base", false))
			apitest.WantAnswers(t, db, map[string]string{
				"SELECT n FROM samples WHERE id = 1":                     "5",
				"SELECT group_concat(their_author) FROM trail_conflicts": "dan",
			})
		})
	}
}

func TestAnAnswerByIDIsToWhatTheCardShowed(t *testing.T) {
	db := reviewOfThree(t, func(laptop int, db *tabletrail.DB) {
		must.Get(db.Exec(t.Context(), "UPDATE samples SET n = ? WHERE id = 1", 10+laptop))
	})
	cards := cardsOf(t, db)
	must.Get(answerCard(t, db, cards[2], "theirs", false))
	if done := must.Get(db.Resolve(t.Context(), tabletrail.ResolveOptions{Take: "ours", ID: cards[0].ID})); done.Settled > 0 {
		t.Error("a card that showed 10 as ours has kept 13")
	}
}
