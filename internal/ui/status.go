package ui

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"

	"tabletrail"
)

// pageStatus is all that the page's frame shows. Without a database it has only Folder and Start.
type pageStatus struct {
	Folder string      `json:"folder"`
	Start  *startState `json:"start,omitempty"`
	Name   string      `json:"name"`
	// Version changes whenever the tables, the head or the open merge do.
	Version string             `json:"version"`
	Status  *tabletrail.Status `json:"status"`
	Safety  tabletrail.Safety  `json:"safety"`
	// OnlyCarries means that all the work which the home lacks is colleagues'.
	OnlyCarries bool `json:"only_carries"`
	// Elsewhere names the other branches that hold work that is only on this laptop.
	Elsewhere []string    `json:"elsewhere"`
	Sync      syncStage   `json:"sync"`
	Tables    []tableSize `json:"tables"`
	Views     []string    `json:"views"`
	Rules     surveyRules `json:"rules"`
	// Step counts what the page's syncs have learnt.
	Step int `json:"step"`
	// HeldRows counts this author's rows that wait for review. Unmerged means that some of the saved work is not merged yet.
	HeldRows int  `json:"held_rows"`
	Unmerged bool `json:"unmerged"`
	// HostVersion changes with what is known of the host.
	HostVersion string `json:"host_version"`
	// News is what the author has yet to read of the decisions about their work.
	News []tabletrail.News `json:"news"`
	// Drafts changes with the refused values that are kept.
	Drafts string `json:"drafts"`
	// HasReaders says that the survey may have private columns, so that typed SQL is not to be stored.
	HasReaders bool `json:"has_readers"`
	// Author signs commits, and Named means that someone chose it. UserName and UserEmail are the settings.
	Named     bool   `json:"named"`
	Author    string `json:"author"`
	UserName  string `json:"user_name"`
	UserEmail string `json:"user_email"`
	// MainPlace names the place that a plain sync goes to, which need not be among Places yet. SyncPlace is that of the last sync.
	Places    []place `json:"places"`
	MainPlace string  `json:"main_place"`
	SyncPlace string  `json:"sync_place"`
	// Watching says that commits are synced as soon as the main place can be reached.
	Watching bool `json:"watching"`
	// ByItself says that the last sync was such a one, and WatchProblem why that failed although the place was reached.
	ByItself     bool   `json:"by_itself"`
	WatchProblem string `json:"watch_problem"`
	// Reasons says why work was turned down in the open merge.
	Reasons string `json:"reasons"`

	// heldKeys counts this author's keys that wait. Those are rows of trail_keys, which nobody takes for their work.
	heldKeys int
}

type tableSize struct {
	Name string `json:"name"`
	Rows int64  `json:"rows"`
	// Files says that it has a FILE column.
	Files bool `json:"files"`
}

func (s *Server) status(ctx context.Context, _ nothing) (status pageStatus, err error) {
	// Whatever a sync has learnt by now is in the state that is read next.
	memory := s.syncs.memory()
	err = s.databases.use(func(db *tabletrail.DB) (err error) {
		status, err = s.readStatus(ctx, db)
		return err
	})
	if errors.Is(err, errNoDatabase) {
		return pageStatus{Folder: s.start, Start: s.setups.state()}, nil
	}
	if err != nil {
		return pageStatus{}, err
	}
	watched := ""
	if status.Watching && status.Status.Shared {
		watched = status.MainPlace
	}
	s.watcher.follow(s, status.Folder, watched)
	memory = memory.asOf(status.HostVersion)
	status.Safety = memory.safetyOf(status.Status)
	status.Sync = memory.stage
	status.SyncPlace = memory.place
	status.ByItself = memory.byItself
	status.WatchProblem = memory.problem
	status.Step = memory.step
	status.HeldRows = memory.heldRows(status.Status) - status.heldKeys
	status.Unmerged = memory.isUnmerged(status.Status)
	return status, nil
}

func (s *Server) readStatus(ctx context.Context, db *tabletrail.DB) (pageStatus, error) {
	config, err := db.Config()
	if err != nil {
		return pageStatus{}, err
	}
	state, err := db.State()
	if err != nil {
		return pageStatus{}, err
	}
	status, err := s.statuses.get(ctx, state)
	if err != nil {
		return pageStatus{}, err
	}
	status.Folder = db.Dir()
	status.Name = filepath.Base(db.Dir())
	status.Watching = isWatched(config)
	status.Named = isNamed(config)
	status.UserName = config["user.name"]
	status.UserEmail = config["user.email"]
	status.Places = placesOf(state)
	status.MainPlace = mainPlace(state.Remotes())
	if status.News, err = newsOf(state); err != nil {
		return pageStatus{}, err
	}
	drafts, err := db.Drafts().Names()
	if err != nil {
		return pageStatus{}, err
	}
	status.Drafts = digest(drafts)
	status.HasReaders = state.HasReaders()
	if status.Reasons, err = reasonsGiven(ctx, db, state, status.Status); err != nil {
		return pageStatus{}, err
	}
	status.Author, err = state.Author()
	return status, err
}

// A statusCache keeps the part of the last status that is slow to work out. The page asks every few seconds, and
// counting a large change takes long.
type statusCache struct {
	mu     sync.Mutex
	of     string
	status pageStatus
}

func (c *statusCache) get(ctx context.Context, state *tabletrail.State) (pageStatus, error) {
	author, err := state.Author()
	if err != nil {
		return pageStatus{}, err
	}
	tags, err := state.Tags()
	if err != nil {
		return pageStatus{}, err
	}
	warnings, err := state.Warnings()
	if err != nil {
		return pageStatus{}, err
	}
	standby, err := state.Standby()
	if err != nil {
		return pageStatus{}, err
	}
	of := digest(state.Version(), state.Branches(), tags, state.HostVersion(), author, warnings, state.UnsavedLinks(), standby)
	c.mu.Lock()
	defer c.mu.Unlock()
	if of == c.of {
		return c.status, nil
	}
	status, err := countWork(ctx, state)
	if err != nil {
		return pageStatus{}, err
	}
	c.of = of
	c.status = status
	return status, nil
}

// countWork fills in what a status says of the tables and the commits.
func countWork(ctx context.Context, state *tabletrail.State) (status pageStatus, err error) {
	status = pageStatus{Version: state.Version(), HostVersion: state.HostVersion(), Tables: []tableSize{}, Views: state.Working().Views()}
	for _, t := range state.Working().Tables() {
		count, err := t.Count()
		if err != nil {
			return status, err
		}
		hasFiles := slices.ContainsFunc(t.Columns, func(c tabletrail.Column) bool { return c.Type == "FILE" })
		status.Tables = append(status.Tables, tableSize{t.Name, count, hasFiles})
	}
	if status.Elsewhere, err = state.UnsavedBranches(); err != nil {
		return status, err
	}
	if status.OnlyCarries, err = state.OnlyCarries(); err != nil {
		return status, err
	}
	if status.Rules, err = rulesOf(ctx, state); err != nil {
		return status, err
	}
	if status.Status, err = state.Status(ctx); err != nil || status.Status.OwnHeld == 0 {
		return status, err
	}
	for row, err := range state.Held(ctx, "trail_keys") {
		if err != nil {
			return status, err
		}
		if row.Own {
			status.heldKeys++
		}
	}
	return status, nil
}
