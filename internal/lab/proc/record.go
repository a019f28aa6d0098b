package proc

import (
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"tabletrail/internal/lab/judge"
)

// crashed is the exit code of a Go program that panics.
const crashed = 2

// filesUnsent is the exit code of a command that has saved the rows, and not all of their files.
const filesUnsent = 7

// rowsSaved is the outcome of such a sync.
const rowsSaved = "rows-saved"

var reviewBranch = regexp.MustCompile(judge.ReviewPrefix + `[\w./@+=-]*\w`)

// reporting lists the verbs whose output is a judge.Report.
var reporting = []string{"sync", "push", "delete", "commit", "fetch"}

// Record runs call.Args with --json, in place of c.Args, and fills in the call's times and answer. Times count from
// epoch. c.OnLine sees each line after the call has taken note of it. If ctx ends first, the call is one that was
// killed, and the error is ctx's cause.
func (l *Laptop) Record(ctx context.Context, epoch time.Time, call *judge.Call, c Command) (stdout string, err error) {
	onLine := c.OnLine
	c.Args = append(slices.Clone(call.Args), "--json")
	c.OnLine = func(line string) {
		if call.Verb == "sync" {
			noteLine(call, line, time.Since(epoch))
		}
		if onLine != nil {
			onLine(line)
		}
	}
	call.Laptop = l.Name
	call.Start = time.Since(epoch)
	exit, err := l.Run(ctx, c)
	call.End = time.Since(epoch)
	call.Exit = exit.Code
	defer partRowsFromFiles(call)
	call.Stderr = exit.Stderr
	if exit.Code != crashed {
		call.Stderr = lastLines(exit.Stderr, 3)
	}
	l.Tracef("%v %.300s", call, strings.TrimSpace(exit.Stdout))
	if err != nil || call.Exit < 0 || exit.Stdout == "" || !slices.Contains(reporting, call.Verb) {
		return exit.Stdout, err
	}
	if err := json.Unmarshal([]byte(exit.Stdout), &call.Report); err != nil {
		return exit.Stdout, fmt.Errorf("%v printed %.300q: %w", call, exit.Stdout, err)
	}
	return exit.Stdout, nil
}

// partRowsFromFiles makes the answer of a call that left files unsent speak of its rows. Any other call keeps its exit
// code, which the judge then finds undocumented.
func partRowsFromFiles(call *judge.Call) {
	leftFiles := call.Verb == "push" || call.Verb == "sync" && call.Report.Outcome == rowsSaved
	if call.Exit != filesUnsent || !leftFiles {
		return
	}
	call.FilesUnsent = true
	call.Report.Outcome = call.Report.RowsOutcome
	call.Exit = judge.Done
	if call.Report.Outcome == judge.InReview {
		call.Exit = judge.Conflict
	}
}

// noteLine takes note of what a line that a sync has just printed says of its work.
func noteLine(call *judge.Call, line string, now time.Duration) {
	if call.AllSaved == 0 && strings.HasPrefix(line, "saved") {
		call.AllSaved = now
	}
	if call.Saved == 0 && strings.HasPrefix(strings.TrimPrefix(line, "rows "), "saved") {
		call.Saved = now
		call.SavedLine = line
	}
	forReview := strings.HasPrefix(line, "saved for review") || strings.HasPrefix(line, "kept for review")
	if call.Merged == 0 && (forReview || strings.HasPrefix(line, "merged") || strings.HasPrefix(line, "saved already")) {
		call.Merged = now
	}
	if forReview {
		call.ForReview = true
		call.Report.ReviewBranch = reviewBranch.FindString(line) // in case it is killed before it reports
	}
}

func lastLines(text string, n int) string {
	lines := strings.Split(text, "\n")
	return strings.Join(lines[max(0, len(lines)-n):], "\n")
}

// Ask runs a command that has to succeed, with --json, and decodes what it prints into answer.
func (l *Laptop) Ask(ctx context.Context, answer any, args ...string) error {
	out, err := l.Must(ctx, Command{Args: append(slices.Clone(args), "--json")})
	if err != nil {
		return err
	}
	if err := json.Unmarshal([]byte(out), answer); err != nil {
		return fmt.Errorf("%s: %.80q printed %.300q: %w", l.Name, args, out, err)
	}
	return nil
}

// Branches are a laptop's, each as the hash of its head.
type Branches struct {
	Current string
	Remote  map[string]string // the home's, as last fetched, by name
	// ByName has them all. Those of a host start with its remote's name and a slash.
	ByName map[string]string
	All    []string
}

// Branches reads the laptop's branches.
func (l *Laptop) Branches(ctx context.Context) (Branches, error) {
	var answer struct {
		Rows []struct {
			Name, Hash string
			Current    json.RawMessage
		}
	}
	err := l.Ask(ctx, &answer, "sql", "SELECT name, commit_hash AS hash, is_current AS current FROM trail_branches")
	found := Branches{ByName: map[string]string{}}
	for _, row := range answer.Rows {
		found.All = append(found.All, row.Hash)
		found.ByName[row.Name] = row.Hash
		if current := string(row.Current); current == "1" || current == "true" {
			found.Current = row.Hash
		}
	}
	found.Remote = found.Of("origin")
	return found, err
}

// Of returns a remote's branches, by the names that they have there.
func (b Branches) Of(remote string) map[string]string {
	branches := map[string]string{}
	for name, hash := range b.ByName {
		if name, ok := strings.CutPrefix(name, remote+"/"); ok {
			branches[name] = hash
		}
	}
	return branches
}

// Log returns the newest commits in head's history, by hash.
func (l *Laptop) Log(ctx context.Context, head string, most int) (map[string]judge.Commit, error) {
	var answer struct {
		Commits []struct {
			Hash string `json:"commit"`
			judge.Commit
		}
	}
	err := l.Ask(ctx, &answer, "log", head, "-n", strconv.Itoa(most))
	commits := map[string]judge.Commit{}
	for _, c := range answer.Commits {
		commits[c.Hash] = c.Commit
	}
	return commits, err
}

// History returns these commits and their ancestors, by hash. It may leave out the known ones and their ancestors.
func (l *Laptop) History(ctx context.Context, heads []string, known func(hash string) bool) (map[string]judge.Commit, error) {
	found := map[string]judge.Commit{}
	for wanted := slices.Clone(heads); len(wanted) > 0; wanted = wanted[1:] {
		if _, ok := found[wanted[0]]; ok || known(wanted[0]) {
			continue
		}
		commits, err := l.Log(ctx, wanted[0], 40)
		if err != nil {
			return nil, err
		}
		if _, ok := commits[wanted[0]]; !ok {
			return nil, fmt.Errorf("%s: the log of %.12s lacks that commit", l.Name, wanted[0])
		}
		for hash, c := range commits {
			found[hash] = c
			wanted = append(wanted, c.Parents...)
		}
	}
	return found, nil
}
