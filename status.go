package tabletrail

import (
	"context"

	"tabletrail/internal/data/value"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
)

// A Status says where a database stands. What it says of the host is as of the last Fetch or Sync.
type Status struct {
	Branch string `json:"branch"`
	Head   Hash   `json:"head"`
	// Version is that of the State that this describes.
	Version string `json:"-"`
	// Clean means that there is neither an uncommitted change nor an open merge.
	Clean bool `json:"clean"`
	// Tables and Views are the uncommitted changes.
	Tables []Summary  `json:"tables"`
	Views  []ViewDiff `json:"views"`
	// Upstream is the host's branch of the same name, such as origin/main, or empty if it has none.
	Upstream string `json:"upstream"`
	// Ahead counts the commits that Upstream lacks, and Behind those that only it has.
	Ahead  int `json:"ahead"`
	Behind int `json:"behind"`
	// Unmerged is Ahead without the commits that a carrier has shown to be on that branch.
	Unmerged int `json:"-"`
	// Unsaved counts the commits that are on no branch of the survey's home, not even one that waits for review. It is 0
	// unless Shared, which means that there is a remote which is the home, or is named origin.
	Unsaved int  `json:"unsaved"`
	Shared  bool `json:"shared"`
	// Home is the name of the remote that is the survey's home, or empty if this copy has only carriers.
	Home string `json:"home"`
	// OnCarrier counts the unsaved commits that a carrier has, and ToCarry the syncs, of any laptop, that the next Sync
	// with the home takes along. Carriers are the remotes that have either.
	OnCarrier int      `json:"on_carrier"`
	ToCarry   int      `json:"to_carry"`
	Carriers  []string `json:"carriers"`
	// WaitsOn is a carrier on which this branch's work waits, since it clashes with the crew's. Pull settles that.
	WaitsOn string `json:"waits_on,omitempty"`
	// Queued counts the syncs, of any laptop, that are saved on the host and not merged yet.
	Queued int `json:"queued"`
	// InQueue counts the commits of this branch that are among them.
	InQueue int `json:"-"`
	// Rewound means that the host was found to have lost changes, so that no commit counts as saved.
	Rewound bool `json:"rewound"`
	// Unanswered means that a Sync or Push of unsaved commits ended without an answer, so the host may have them.
	Unanswered bool `json:"-"`
	// UnsharedTags are the tags that only this copy has. Push shares one.
	UnsharedTags []string `json:"unshared_tags"`
	// Merging names what an open merge brings in, and Conflicts counts its conflict rows.
	Merging   []string `json:"merging"`
	Conflicts int      `json:"conflicts"`
	// Reviews are the host's branches that wait for a curator.
	Reviews []string `json:"reviews"`
	// Rescued names those that DB.Rescued lists.
	Rescued []string `json:"rescued,omitempty"`
	// Held counts the rows that wait on them, and OwnHeld those that this copy's author wrote.
	Held    int `json:"held_rows"`
	OwnHeld int `json:"own_held_rows"`
	// UnsentFiles counts the committed files that this copy has yet to get to the survey's home, and UnsentBytes their
	// size. FilesOnCarrier counts those of them that a carrier has.
	UnsentFiles    int   `json:"unsent_files"`
	UnsentBytes    int64 `json:"unsent_bytes"`
	FilesOnCarrier int   `json:"files_on_carrier"`
	// News counts what State.News has.
	News int `json:"news"`
	// Warnings are those of State.Warnings.
	Warnings []Warning `json:"warnings,omitempty"`

	// acknowledged is what a sync said of Head, if After has been told.
	acknowledged SyncOutcome
}

// Status returns where the database stands now. It needs no network.
func (db *DB) Status(ctx context.Context) (*Status, error) {
	state, err := db.State()
	if err != nil {
		return nil, err
	}
	return state.Status(ctx)
}

// Status returns where the database stands. It counts every uncommitted row.
func (s *State) Status(ctx context.Context) (*Status, error) {
	found, err := inspect.StatusOf(ctx, s.work)
	if err != nil {
		return nil, err
	}
	held, own, err := s.countHeld(ctx, false)
	if err != nil {
		return nil, err
	}
	home := s.work.Metadata.HomeRemote()
	tags, err := s.UnsharedTags(home)
	if err != nil {
		return nil, err
	}
	news, err := s.News()
	if err != nil {
		return nil, err
	}
	warnings, err := s.Warnings()
	if err != nil {
		return nil, err
	}
	if !found.Shared || s.work.Metadata.Remotes[home].Role == repo.Carrier {
		home = ""
	}
	status := &Status{
		Branch: found.Branch, Head: hashOf(found.Head), Version: found.Version, Clean: found.Clean,
		Tables: convertAll(found.Tables, summaryOf), Views: convertAll(found.Views, viewDiffOf),
		Upstream: found.Upstream, Ahead: found.Ahead, Behind: found.Behind, Unmerged: found.Unmerged,
		Unsaved: found.Unsaved, Shared: found.Shared, Queued: found.Queued, InQueue: found.InQueue, Rewound: found.Rewound, UnsharedTags: tags,
		Home: home, OnCarrier: found.OnCarrier, ToCarry: found.ToCarry, Carriers: append([]string{}, found.Carriers...), WaitsOn: found.WaitsOn,
		Merging: found.Merging, Conflicts: found.Conflicts, Reviews: found.Reviews, Rescued: found.Rescued, Held: held, OwnHeld: own, News: len(news),
		Warnings: warnings,
	}
	return status, s.countUnsentFiles(status)
}

func (s *State) countUnsentFiles(status *Status) error {
	w := s.work
	err := ship.NotAtHome(w.Repo, w.Metadata, w.Head.Hash, func(f value.File) {
		status.UnsentFiles++
		status.UnsentBytes += f.Size
	})
	if err != nil || status.UnsentFiles == 0 {
		return err
	}
	onlyHere, err := ship.OnlyHere(w.Repo, w.Metadata, w.Head.Hash)
	status.FilesOnCarrier = status.UnsentFiles - onlyHere.Files
	return err
}
