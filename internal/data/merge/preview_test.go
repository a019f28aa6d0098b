package merge_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/query"
)

const plotsBase = `
CREATE TABLE plots (id INTEGER PRIMARY KEY, note TEXT, ring INT UNIQUE, n COUNTER);
CREATE TABLE finds (id INTEGER PRIMARY KEY, plot INT REFERENCES plots);
WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 8) INSERT INTO plots SELECT i, 'plot ' || i, NULL, 0 FROM s`

// plotsStatement returns a change to the tables of plotsBase. It may be refused.
func plotsStatement(random *rand.Rand) string {
	options := []string{
		"UPDATE plots SET note = '$any' WHERE id = $plot", "UPDATE plots SET note = '$any' WHERE id = $plot",
		"UPDATE plots SET n = n + $any WHERE id = $plot", "UPDATE plots SET n = $any WHERE id = $plot",
		"UPDATE plots SET ring = $any % 3 WHERE id = $plot", "DELETE FROM plots WHERE id = $plot", "INSERT INTO finds VALUES ($any, $plot)",
	}
	numbers := strings.NewReplacer("$plot", fmt.Sprint(1+random.IntN(8)), "$any", fmt.Sprint(1+random.IntN(999)))
	return numbers.Replace(options[random.IntN(len(options))])
}

func (l *lab) isPreviewed() bool {
	open, err := conflict.Load(l.repo.Graph, l.view().Merge)
	l.ok(err)
	return open.Previewed
}

// answerSingly gives each conflict row of one branch an answer of its own, and returns the rows as they were asked.
// It lets through what asks only because an earlier branch's answer has closed its place, which then has ours as its base.
func answerSingly(l *lab, random *rand.Rand, branch string) (asked []string) {
	const place = "kind || table_name || row_key || ifnull(column_name, '')"
	for !l.view().Merge.IsZero() {
		own := " FROM trail_conflicts WHERE source = '" + branch + "'"
		const closed = " AND kind IN ('cell', 'delete') AND base IS ours"
		if len(l.rows("SELECT 1"+own+closed)) > 0 {
			l.exec("UPDATE trail_conflicts SET take = 'theirs' WHERE source = '" + branch + "'" + closed)
			continue
		}
		places := l.rows("SELECT " + place + own)
		if len(places) == 0 {
			break
		}
		asked = append(asked, l.rows("SELECT source, kind, row_key, column_name, base, theirs"+own)...)
		take := []string{"ours", "theirs"}[random.IntN(2)]
		l.exec(fmt.Sprintf("UPDATE trail_conflicts SET take = '%s' WHERE source = '%s' AND %s = '%s'", take, branch, place, places[random.IntN(len(places))]))
	}
	return asked
}

// Most single answers are only previewed. The curator must see the same questions as in reviews of one, and end alike.
func TestRandomSingleAnswersAskWhatOneAtATimeDoes(t *testing.T) {
	long.Only(t)
	eachSeed(t, func(l *lab, random *rand.Rand) {
		l.exec(plotsBase).commit()
		var branches []string
		for i := range 11 {
			branches = append(branches, fmt.Sprint("laptop", i))
			l.on(branches[i])
			for done := 0; done < 1 || i == 0 && done < 10 || !l.view().Dirty(); done++ {
				if sql := plotsStatement(random); l.try(sql) == nil {
					l.Logf("%s: %s", branches[i], sql)
				}
			}
			l.commit()
		}
		seed := random.Uint64()
		review := func(groups [][]string) (story []string) {
			random := rand.New(rand.NewPCG(seed, 0))
			l.fork("curator", branches[0])
			for _, group := range groups {
				l.merge(group...)
				for _, branch := range group {
					story = append(story, answerSingly(l, random, branch)...)
				}
				if !l.view().Merge.IsZero() {
					l.commit()
				}
			}
			l.audit()
			return append(story, l.dump())
		}
		many, singly := review([][]string{branches[1:]}), review(slices.Collect(slices.Chunk(branches[1:], 1)))
		if !slices.Equal(many, singly) {
			l.Fatalf("all at once:\n%s\n\none at a time:\n%s", strings.Join(many, "\n"), strings.Join(singly, "\n"))
		}
	})
}

// tangledBranches makes branches that clash in a few plots, and of which most go on from an earlier one.
func tangledBranches(l *lab, random *rand.Rand) (branches []string) {
	l.exec(plotsBase).commit()
	for i := range 16 {
		name := fmt.Sprint("laptop", i)
		if i > 1 && random.IntN(3) > 0 {
			l.fork(name, branches[random.IntN(i)])
		} else {
			l.on(name)
		}
		branches = append(branches, name)
		for range 1 + random.IntN(2) {
			change := []string{"note = '$any'", "n = n + $any", "n = $any"}[random.IntN(3)]
			l.exec(fmt.Sprintf("UPDATE plots SET %s WHERE id = %d", strings.ReplaceAll(change, "$any", fmt.Sprint(1+random.IntN(99999))), 1+random.IntN(5)))
		}
		l.commit()
	}
	return branches
}

// A row may ask again once another branch has been answered. Whatever it was told before must then have no more say.
func TestRandomReviewsFollowTheLastAnswerToEachRow(t *testing.T) {
	long.Only(t)
	eachSeed(t, answerInAnyOrder)
	t.Run("the last answer stops fitting too", func(t *testing.T) { answerInAnyOrder(newLab(t), rand.New(rand.NewPCG(1668, 0))) })
}

func answerInAnyOrder(l *lab, random *rand.Rand) {
	const place = "source || row_key || column_name"
	branches := tangledBranches(l, random)
	l.fork("curator", branches[0]).merge(branches[1:]...)
	last := map[string]string{}
	for open := l.rows("SELECT " + place + " FROM trail_conflicts"); len(open) > 0; open = l.rows("SELECT " + place + " FROM trail_conflicts") {
		at := open[random.IntN(len(open))]
		last[at] = []string{"ours", "theirs", "value"}[random.IntN(3)]
		answer := fmt.Sprintf("take = '%s'", last[at])
		if last[at] == "value" {
			answer = fmt.Sprint("value = ", 100000+random.IntN(99999))
		}
		l.exec(fmt.Sprintf("UPDATE trail_conflicts SET %s WHERE %s = '%s'", answer, place, at))
	}
	if len(last) == 0 {
		return
	}
	for _, row := range l.commit().rows("SELECT " + place + " || ' ' || take FROM trail_resolutions") {
		if at, take, _ := strings.Cut(row, " "); take != last[at] {
			l.Errorf("%s was settled as %s, but its last answer was %s", at, take, last[at])
		}
	}
}

// previewedReview opens a review in which four branches clash, each in a plot of its own, and the last also adds a find
// to a plot that ours has deleted. The first has been answered.
func previewedReview(t *testing.T) *lab {
	l := newLab(t).exec(plotsBase).commit()
	l.on("shared").exec("UPDATE plots SET note = 'ours'; DELETE FROM plots WHERE id = 8").commit()
	for i, branch := range []string{"ana", "ben", "caz"} {
		l.on(branch).exec(fmt.Sprintf("UPDATE plots SET note = '%s' WHERE id = %d", branch, i+1)).commit()
	}
	l.on("dan").exec("INSERT INTO finds VALUES (1, 8)").commit()
	l.fork("curator", "shared").merge("ana", "ben", "caz", "dan")
	l.exec("UPDATE trail_conflicts SET take = 'theirs' WHERE source = 'ana'")
	if !l.isPreviewed() {
		t.Fatal("one answer has played all turns")
	}
	l.want("SELECT note FROM plots WHERE id < 4", "ana / ours / ours")
	return l
}

func TestTheLastAnswerEndsAPreview(t *testing.T) {
	l := previewedReview(t)
	if l.resolve(merge.Theirs) > 0 || l.isPreviewed() {
		t.Fatal("the review is not ready for its commit")
	}
	l.commit().want("SELECT source, take FROM trail_resolutions ORDER BY 1", "ana,theirs / ben,theirs / caz,theirs / dan,theirs")
}

func TestAPreviewWhoseLastRowIsMendedByHandKeepsItsDecisions(t *testing.T) {
	l := previewedReview(t)
	l.exec("UPDATE trail_conflicts SET take = 'ours' WHERE source = 'ben'").exec("UPDATE trail_conflicts SET value = 'x' WHERE source = 'caz'")
	l.exec("UPDATE finds SET plot = 1").commit().audit()
	l.want("SELECT note FROM plots WHERE id < 4", "ana / ours / x")
	l.want("SELECT source, take FROM trail_resolutions ORDER BY 1", "ana,theirs / ben,ours / caz,value / dan,edit")
}

// Ours for Ana gives the second bird its old ring. The answer about Ben then asks again, and the same call must not overturn it.
func TestResolveLeavesOpenWhatWasAnsweredOtherwise(t *testing.T) {
	l := newLab(t).exec("CREATE TABLE t (id INTEGER PRIMARY KEY, ring INT UNIQUE); INSERT INTO t VALUES (1, 1), (2, 2)").commit()
	l.on("shared").exec("UPDATE t SET ring = 7 WHERE id = 1").commit()
	l.on("ana").exec("UPDATE t SET ring = 7 WHERE id = 2").commit()
	l.on("ben").exec("UPDATE t SET ring = 9 WHERE id = 2").commit()
	l.fork("curator", "shared").merge("ana", "ben")
	l.exec("UPDATE trail_conflicts SET value = 8 WHERE source = 'ben' AND kind = 'cell'")
	l.want("SELECT DISTINCT source, kind FROM trail_conflicts", "ana,unique")
	l.resolve(merge.Ours)
	l.want("SELECT source, kind, ours, theirs FROM trail_conflicts", "ben,cell,2,9")
	finishWith(l, merge.Ours)
}

// Ours for Ana's constraint makes Ben's addition ask. No call of resolve may turn that down before anybody has seen it.
func TestOursForAConstraintTurnsDownNothingUnseen(t *testing.T) {
	l := newLab(t).exec("CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER CHECK (n >= 0)); INSERT INTO t VALUES (1, 10)").commit()
	l.on("shared").exec("UPDATE t SET n = n - 6").commit()
	l.on("ana").exec("UPDATE t SET n = n - 7").commit()
	l.on("ben").exec("UPDATE t SET n = n + 1").commit()

	l.fork("curator", "shared").merge("ana", "ben")
	finishWith(l, merge.Ours)
	l.want("SELECT n FROM t", "5")

	l.fork("curator", "shared").merge("ana", "ben")
	_, err := l.session.Resolve(l.Context(), query.Resolution{Take: "ours", Filter: query.ConflictFilter{Table: "t"}})
	l.ok(err)
	l.want("SELECT source, ours, theirs, (SELECT n FROM t) FROM trail_conflicts", "ben,4,5,4")
}
