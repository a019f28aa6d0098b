package merge_test

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/repo"
)

// TestStories plays the stories in testdata, whose expected results are model-labelled. A story starts with "== TITLE",
// and each step is a line "VERB: TEXT", which indented lines continue:
//
//	main, ours, theirs or another name   commits SQL on that branch
//	A merges B                           an earlier merge; the SQL settles it, and without any it must be clean
//	A marks B                            starts branch A where B is
//	A reverts B                          reverts B's head, which must not clash
//	A restores B TABLE...                restores from B, runs the SQL, and commits
//	conflicts                            the merge under test, and its rows as kind,table,key,column between slashes
//	do, refuse                           SQL that must succeed, or fail
//	follow                               SQL that is refused; runs the reverts that this names, which must be clean, and merges again
//	want                                 a query, "=>" and its rows
//	done                                 commits the merge
//
// The merge runs in both directions. {A|B} is A in the first and B in the second, and {ours} is short for {ours|theirs}. With
// "conflicts of A B", those branches are merged into ours at once, in that one direction.
func TestStories(t *testing.T) { playStories(t, "testdata/*.story") }

func TestStoriesOfFullRows(t *testing.T) {
	long.Only(t)
	playStories(t, "testdata/long/*.story")
}

func playStories(t *testing.T, pattern string) {
	files, _ := filepath.Glob(pattern)
	if len(files) == 0 {
		t.Fatal("no stories")
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, story := range strings.Split("\n"+string(text), "\n== ")[1:] {
			title, body, _ := strings.Cut(strings.ReplaceAll(story, "\n  ", " "), "\n")
			t.Run(title, func(t *testing.T) {
				t.Parallel()
				playStory(newLab(t), strings.Split(strings.TrimSpace(body), "\n"))
			})
		}
	}
}

func splitStep(step string) (verb []string, text string) {
	head, text, _ := strings.Cut(step, ":")
	return strings.Fields(head), strings.TrimSpace(text)
}

func playStory(l *lab, steps []string) {
	for i, step := range steps {
		switch verb, text := splitStep(step); {
		case verb[0] == "conflicts" && len(verb) > 1:
			playMerge(l, steps[i:], "ours", verb[2:]...)
			l.fork("curator", "ours").merge(verb[2:]...)
			finishWith(l, merge.Ours)
			return
		case verb[0] == "conflicts":
			playMerge(l, steps[i:], "ours", "theirs")
			playMerge(l, steps[i:], "theirs", "ours")
			checkBothWays(l, "ours", "theirs")
			checkSplit(l, "ours", "theirs")
			checkSplit(l, "theirs", "ours")
			return
		case len(verb) == 1:
			l.on(verb[0]).exec(text).commit()
		case verb[1] == "marks":
			l.fork(verb[0], verb[2])
		case verb[1] == "reverts":
			l.ok(l.on(verb[0]).tryRevert(verb[2]))
			l.want(conflictList, "")
		case verb[1] == "restores":
			l.on(verb[0]).restoreFrom(verb[2], verb[3:]...)
			l.exec(text).commit()
		default:
			if conflicts := l.on(verb[0]).merge(verb[2]); (conflicts > 0) != (text != "") {
				l.Fatalf("%s: %d conflict rows", step, conflicts)
			} else if conflicts > 0 {
				l.exec(text).commit()
			}
		}
	}
	l.Fatal("the story has no merge under test")
}

const conflictList = "SELECT kind, table_name, row_key, column_name FROM trail_conflicts"

// shownKey is a conflict's key, or * for a hidden one or a UUID.
const shownKey = "iif(length(row_key ->> 0) IN (32, 36), '*', row_key)"

func playMerge(l *lab, steps []string, into string, others ...string) {
	names := strings.NewReplacer("{ours}", "{ours|theirs}", "{theirs}", "{theirs|ours}",
		"{our_author}", "{our_author|their_author}", "{their_author}", "{their_author|our_author}")
	either := regexp.MustCompile(`\{([^{}|]*)\|([^{}|]*)\}`)
	pick := map[string]string{"ours": "$1", "theirs": "$2"}[into]
	l.Logf("merging %s into %s", others, into)
	conflicts := l.fork("curator", into).merge(others...)
	if conflicts > 0 && !errors.Is(l.tryCommit(), repo.ErrConflicts) {
		l.Fatal("a merge with conflict rows was committed")
	}
	followed := false
	for _, step := range steps {
		switch verb, text := splitStep(either.ReplaceAllString(names.Replace(step), pick)); verb[0] {
		case "conflicts":
			l.want(strings.Replace(conflictList, "row_key", shownKey, 1), text)
		case "do":
			l.exec(text)
		case "refuse":
			if before := l.dump(); l.try(text) == nil || l.dump() != before {
				l.Fatalf("not refused: %s", text)
			}
		case "follow":
			l.follow(l.refusalOf(text), "", others...)
			followed = true
		case "want":
			query, rows, _ := strings.Cut(text, "=>")
			l.want(query, strings.TrimSpace(rows))
		case "done":
			l.want(conflictList, "")
			if !followed || !l.view().Merge.IsZero() {
				l.commit()
			}
			l.audit()
		default:
			l.Fatalf("unknown step %s", step)
		}
	}
}

// finishWith takes one side throughout, which must leave valid tables that can be committed.
func finishWith(l *lab, side merge.Side) {
	l.Helper()
	if !l.view().Merge.IsZero() {
		const cells = "SELECT table_name, row_key, column_name FROM trail_conflicts WHERE kind = 'cell'"
		asked := l.rows(cells)
		deletions := l.rows("SELECT 1 FROM trail_conflicts WHERE kind = 'tangle' OR kind IN ('delete', 'schema') AND ours IS NULL")
		left := l.resolve(side)
		// A second answer is needed for values for which the chosen type has no room, and for cells of what has come back.
		arisen := l.rows("SELECT 1 FROM trail_conflicts WHERE kind = 'schema' AND row_key IS NOT NULL")
		if len(deletions) > 0 {
			arisen = append(arisen, slices.DeleteFunc(l.rows(cells), func(cell string) bool { return slices.Contains(asked, cell) })...)
		}
		if left > 0 && left == len(arisen) && side != merge.Ours {
			left = l.resolve(side)
		}
		if left > 0 {
			l.Fatalf("taking %s left %s", side, l.rows("SELECT * FROM trail_conflicts"))
		}
		l.commit()
	}
	l.audit()
}

// checkBothWays checks what holds for every merge: a trial agrees with it, abort undoes it, each side can be
// taken, and the direction makes no difference.
func checkBothWays(l *lab, a, b string) {
	l.Helper()
	checkTaking(l, a, b, a, b)
}

// checkTaking is checkBothWays for the answers that take some of the two branches.
func checkTaking(l *lab, a, b string, taken ...string) {
	l.Helper()
	var outcomes [2][]string
	for direction, pair := range [2][2]string{{a, b}, {b, a}} {
		before := l.fork("curator", pair[0]).dump()
		clashes := l.merge(pair[1]) > 0
		if clashes != l.clashesOnTrial(pair[0], pair[1]) {
			l.Fatalf("merging %s into %s: a trial disagrees on whether they clash", pair[1], pair[0])
		}
		if !clashes {
			l.audit()
			outcomes[direction] = []string{l.view().Data.Hash().String() + "\n" + l.dump()}
			continue
		}
		l.edit(func(w *repo.Work) error { return w.AbortMerge(l.Context()) })
		if l.dump() != before {
			l.Fatal("abort left other tables")
		}
		for i, side := range []merge.Side{merge.Ours, merge.Theirs} {
			if !slices.Contains(taken, pair[i]) {
				continue
			}
			l.fork("curator", pair[0]).merge(pair[1])
			finishWith(l, side)
			outcomes[direction] = append(outcomes[direction], l.dump())
		}
	}
	slices.Reverse(outcomes[1])
	if !slices.Equal(outcomes[0], outcomes[1]) {
		l.Fatalf("the two directions differ:\n%s\n\nand\n\n%s", strings.Join(outcomes[0], "\n--\n"), strings.Join(outcomes[1], "\n--\n"))
	}
}
