package tabletrail

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/members"
	"tabletrail/internal/members/audit"
	"tabletrail/internal/repo"
)

// A Warning tells of something on main that should not have landed while names are proved: work whose key is not its
// author's, or a change to the rules or the members that no curator made. It stays until a curator settles it.
type Warning struct {
	Commit Hash   `json:"commit"`
	Text   string `json:"text"`
}

func warningsOf(findings []audit.Finding) []Warning {
	return append([]Warning{}, convertAll(findings, func(f audit.Finding) Warning {
		if f.More > 0 {
			f.Text += fmt.Sprintf(". %d more came before it", f.More)
		}
		return Warning{Commit: hashOf(f.Commit), Text: f.Text}
	})...)
}

// Warnings returns, oldest first, those that stood after this copy's last Sync or Fetch.
func (s *State) Warnings() ([]Warning, error) {
	findings, err := audit.Findings(s.work.Metadata)
	return warningsOf(findings), err
}

// checkArrivals checks what main has gained since the database was as before. It goes on from the same place next
// time if it fails.
func (db *DB) checkArrivals(ctx context.Context, before *repo.Work) error {
	was, err := before.RemoteHead(repo.Survey, repo.MainBranch)
	if err == nil {
		err = audit.CatchUp(context.WithoutCancel(ctx), db.repo, was)
	}
	if err != nil {
		return fmt.Errorf("can't check the names on what has arrived: %w", err)
	}
	return nil
}

// checkEvery is how often a long sync checks what it has downloaded so far.
const checkEvery = 500 * time.Millisecond

// checkMeanwhile calls checkArrivals again and again until it is stopped, so that little is left to check when a sync ends.
func (db *DB) checkMeanwhile(ctx context.Context, before *repo.Work) (stop func()) {
	if before.Data.Catalog.Table(table.KeysTable) == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for async.Pause(ctx, checkEvery) {
			if db.checkArrivals(ctx, before) != nil { // the last check tells of it
				return
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// VerifyNames checks all of main as each Sync checks what is new, and returns the warnings that stand. With merges, it
// also makes every lander's merge again, which takes about as long as all those syncs did.
func (db *DB) VerifyNames(ctx context.Context, merges bool) ([]Warning, error) {
	found, err := db.VerifyMain(ctx, merges)
	return found.Warnings, err
}

// A MainVerification is what VerifyMain found.
type MainVerification struct {
	Warnings []Warning
	// Earlier are the merges and splits that an earlier release made, and that today's rules would make otherwise.
	// They accuse nobody, but their rows are worth a look.
	Earlier []Hash
}

// VerifyMain is VerifyNames that also lists what was made under earlier rules.
func (db *DB) VerifyMain(ctx context.Context, merges bool) (MainVerification, error) {
	found, err := audit.All(ctx, db.repo, merges)
	return MainVerification{Warnings: warningsOf(found.Findings), Earlier: convertAll(found.Earlier, hashOf)}, err
}

// SettleWarnings is a curator's word that this copy's warnings are dealt with, which ends them on every laptop. Unless
// keep is set, it also puts back the rules and the members that were changed. It changes no other table: Revert does
// that. It commits by itself: see ShareMembers.
func (db *DB) SettleWarnings(ctx context.Context, keep bool) error {
	return db.edit(ctx, func(w *repo.Work, who repo.Authorship) error {
		if err := db.requireKeeper(ctx, "settle warnings", w, who); err != nil {
			return err
		}
		findings, err := audit.Findings(w.Metadata)
		if len(findings) == 0 {
			return errors.Join(err, errors.New("this laptop has no warnings to settle"))
		}
		if seen, err := w.Repo.Graph.Ancestry(w.Head).Find(findings[len(findings)-1].Commit); seen == nil {
			return errors.Join(err, errors.New("this laptop's main lacks what it warns of: sync first"))
		}
		if keep {
			findings = nil
		}
		putRight := func(data table.Snapshot) (table.Snapshot, error) {
			return audit.PutRight(ctx, w.Repo.Graph, data, findings)
		}
		return w.CommitApart(ctx, who, "Settle the warnings", putRight, audit.SettlesField(), history.Field{Tag: history.TagMembers})
	})
}

// BelieveMain ends the warnings on this copy alone, which from then on takes the rules and the members as main has them.
// It is for one who has heard from a curator, by another way, that all is well.
func (db *DB) BelieveMain() error { return audit.Believe(db.repo) }

// A nameMarker marks the commits whose authors' names no key proves. It marks none unless names are proved.
type nameMarker struct {
	graph   *history.Graph
	inForce rules.Rules
	prover  *members.Prover
}

func (s *State) nameMarker() (*nameMarker, error) {
	data := s.work.Data
	findings, err := audit.Findings(s.work.Metadata)
	if len(findings) > 0 { // a key that no curator listed proves nothing
		data, err = audit.PutRight(context.Background(), s.work.Repo.Graph, data, findings)
	}
	if err != nil {
		return nil, err
	}
	g := s.work.Repo.Graph
	inForce, err := rules.Of(data)
	inForce.Members = inForce.Members.WithJoinsOn(context.Background(), g, g.SharedHeads).IgnoringRevocations()
	return &nameMarker{graph: g, inForce: inForce, prover: members.NewProver(g)}, err
}

// commitOf is the function of that name, with the mark. The first commit and those of a split or a rejoining are nobody's work.
// Neither is a lander's merge that comes out alike when it is made again.
func (m *nameMarker) commitOf(c *history.Commit) Commit {
	commit := commitOf(c)
	if m.inForce.NamesProved && len(c.Parents) > 0 && c.Holding() == nil && !rules.IsRejoining(c) {
		proved, _ := m.prover.ProvesName(m.inForce.Members, c) // a signature that can't be read proves nothing
		if !proved && c.IsLanders() {
			proved, _ = rules.ComesOutAlike(context.Background(), m.graph, c, nil) // nor does a merge that fails
		}
		commit.Unproved = !proved
	}
	return commit
}
