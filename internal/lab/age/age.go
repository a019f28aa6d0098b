// Package age makes a survey that is years old in minutes, and times commands in it.
//
// The history has the shape of a real one. Each sync is six commits that forked many syncs back, and a lander's merge.
// One in twenty clashes, and a curator reviews, reverts and changes the schema now and then. Splits, reviews and reverts
// are the product's own. A merge that can't clash is written without running one, and nothing waits for a disk or a link.
package age

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tabletrail"
	"tabletrail/internal/lab/survey"
)

// Settings describe an old survey.
type Settings struct {
	// Survey is imported first. The syncs leave its tables alone, so package fleet can go on from them.
	Survey survey.Spec
	Syncs  int
	// Lag is how many syncs back each backlog forks, and Rows how many rows each of its commits changes.
	Lag, Rows   int
	ReviewEvery int
	// Absence is how many syncs the absent laptop lacks, if there are as many.
	Absence int
	// Forgotten is how many review branches, evenly spread over the history, are never reviewed.
	Forgotten int
	// Progress, if set, is told how many syncs have been made.
	Progress func(syncs int)
}

// A Folder holds an old survey.
type Folder string

// Host is the folder of the survey's home.
func (f Folder) Host() string { return filepath.Join(string(f), "bucket") }

// Laptop is a copy that has every sync.
func (f Folder) Laptop() string { return filepath.Join(string(f), "clone") }

// Behind is a copy that lacks the last Lag syncs.
func (f Folder) Behind() string { return filepath.Join(string(f), "behind") }

// Absent is a copy that lacks the last Absence syncs.
func (f Folder) Absent() string { return filepath.Join(string(f), "absent") }

// Away is a copy that has none of the syncs.
func (f Folder) Away() string { return filepath.Join(string(f), "away") }

// syncTime is the time between two syncs, at 100,000 a year.
const syncTime = 315 * time.Second

const (
	curator = "Cara <cara@example.org>"
	// startTag names the commit from which the syncs begin.
	startTag = "start"
)

// Make makes an old survey in a new folder. Its last sync is about now.
func Make(ctx context.Context, f Folder, s Settings) error {
	if s.Lag < 1 || s.Rows < 1 || s.ReviewEvery < 1 || s.Syncs < 0 || s.Forgotten < 0 || s.Absence < 0 {
		return errors.New("no number can be negative, and only the syncs, the absence and the forgotten branches can be 0")
	}
	if s.Lag > mostLag {
		return fmt.Errorf("backlogs can fork at most %d syncs back", mostLag)
	}
	if err := os.Mkdir(string(f), 0o777); err != nil {
		return err
	}
	began := time.Now().Add(-time.Duration(s.Syncs+s.Lag) * syncTime)
	if err := f.found(ctx, s.Survey, began, addPlots); err != nil {
		return fmt.Errorf("the first day: %w", err)
	}
	if err := f.copyLaptop(ctx, f.Away()); err != nil {
		return err
	}
	if err := grow(ctx, f, s, began); err != nil {
		return err
	}
	db, err := tabletrail.Open(f.Laptop())
	if err != nil {
		return err
	}
	_, err = db.Clean(ctx)
	return errors.Join(err, db.Close(), os.RemoveAll(filepath.Join(f.Host(), ".work")))
}

// found imports the survey, makes any further changes, and puts it all on the host.
func (f Folder) found(ctx context.Context, spec survey.Spec, at time.Time, changes ...func(context.Context, *tabletrail.DB) error) error {
	const dateVariable = "TABLETRAIL_DATE"
	if err := os.Setenv(dateVariable, at.Format(time.RFC3339)); err != nil {
		return err
	}
	defer os.Unsetenv(dateVariable)
	db, err := tabletrail.Init(ctx, f.Laptop())
	if err != nil {
		return err
	}
	defer db.Close()
	db.Author = curator
	if err := importSurvey(ctx, db, spec); err != nil {
		return err
	}
	for _, change := range changes {
		if err := change(ctx, db); err != nil {
			return err
		}
	}
	if err := db.AddRemote(ctx, "origin", f.Host(), ""); err != nil {
		return err
	}
	if _, err := db.Sync(ctx, tabletrail.SyncOptions{Message: "Import the survey"}); err != nil {
		return err
	}
	if _, err := db.AddTag(ctx, startTag, "HEAD"); err != nil {
		return err
	}
	_, err = db.Push(ctx, "origin", startTag)
	return err
}

// addPlots adds the tables that the syncs change.
func addPlots(ctx context.Context, db *tabletrail.DB) error {
	_, err := db.Exec(ctx, schema, plots, disputedPlots)
	return err
}

func importSurvey(ctx context.Context, db *tabletrail.DB, spec survey.Spec) error {
	s, err := survey.New(spec)
	if err != nil {
		return err
	}
	if err := s.Write(ctx, db.TempDir()); err != nil {
		return err
	}
	_, err = db.Exec(ctx, s.Schema())
	for i := 0; i < len(s.Tables) && err == nil; i++ {
		name := s.Tables[i].Name
		_, err = db.Import(ctx, name, filepath.Join(db.TempDir(), name+".csv"), tabletrail.ImportOptions{})
	}
	return err
}

// copyLaptop clones the host as it is now.
func (f Folder) copyLaptop(ctx context.Context, dir string) error {
	db, err := tabletrail.Clone(ctx, f.Host(), dir, tabletrail.CloneOptions{Seed: f.Laptop()})
	if err != nil {
		return err
	}
	_, err = db.Clean(ctx)
	return errors.Join(err, db.Close())
}
