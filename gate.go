package tabletrail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A push passes no lander, and can't wait for a curator. So whatever a lander would hold, a push refuses.

// A gate judges one swap at the survey's home, by the refs that it would replace.
type gate struct {
	db   *DB
	work *repo.Work
	refs history.Refs
	main *history.Commit
	// inForce are the rules of main, and author is who signs on this laptop.
	inForce rules.Rules
	author  string
}

// admit is a remote.Client's Admit.
func (db *DB) admit(ctx context.Context, refs history.Refs, moves []format.Move) error {
	g, err := db.gateAt(ctx, refs)
	if err != nil {
		return err
	}
	asked := moves[0]
	if asked.Head.IsZero() {
		return g.requireAdmitted(ctx, "delete a shared branch")
	}
	tip, err := db.repo.Graph.Load(asked.Head)
	switch {
	case err != nil:
		return err
	case remote.IsReview(asked.Ref):
		return db.requireCuratorUnder(g.inForce, "push to a review branch", g.author)
	case strings.HasPrefix(asked.Ref, format.TagPrefix):
		return cmp.Or(g.requireAdmitted(ctx, "share a tag"), g.requireProved(ctx, tip))
	case refs[asked.Ref].IsZero():
		return g.requireProved(ctx, tip)
	}
	return g.requireUnheld(ctx, asked.Ref, tip)
}

// admitAcrossClaims is admit for the branches of a host that is to become the home. Its main may have been reclaimed,
// which passes no gate: the codes are the proof. What came after that is judged by the members that it left.
func (db *DB) admitAcrossClaims(ctx context.Context, refs history.Refs, moves []format.Move) error {
	if moves[0].Ref != repo.MainBranch {
		return db.admit(ctx, refs, moves)
	}
	claim, err := firstClaim(ctx, db.repo.Graph, refs[repo.MainBranch], moves[0].Head)
	if claim == nil {
		return cmp.Or(err, db.admit(ctx, refs, moves))
	}
	if err := db.admit(ctx, refs, []format.Move{{Ref: repo.MainBranch, Head: claim.Parents[0]}}); err != nil {
		return err
	}
	refs = maps.Clone(refs)
	refs[repo.MainBranch] = claim.Hash
	return db.admitAcrossClaims(ctx, refs, moves)
}

// firstClaim returns the oldest commit between two by which a curator has reclaimed the survey with enough codes, or nil.
func firstClaim(ctx context.Context, g *history.Graph, from, to chunk.Hash) (*history.Commit, error) {
	ends, err := g.LoadAll([]chunk.Hash{from, to})
	if err != nil {
		return nil, err
	}
	commits, err := g.Ancestry(ends[0]).Missing(ends[1])
	after := map[chunk.Hash]bool{from: true}
	for _, c := range commits {
		after[c.Hash] = slices.ContainsFunc(c.Parents, func(h chunk.Hash) bool { return after[h] })
		if !after[c.Hash] {
			continue
		}
		if isClaim, err := rules.IsProvedClaim(ctx, g, c); err != nil {
			return nil, err
		} else if isClaim {
			return c, nil
		}
	}
	return nil, err
}

func (db *DB) gateAt(ctx context.Context, refs history.Refs) (g *gate, err error) {
	g = &gate{db: db, refs: refs}
	if g.work, err = db.repo.View(); err != nil {
		return nil, err
	}
	who, err := db.sign(g.work)
	if err != nil {
		return nil, err
	}
	g.author = who.Author
	if g.main, err = db.repo.Graph.Load(refs[repo.MainBranch]); err != nil {
		return nil, err
	}
	g.inForce, err = rules.At(ctx, db.repo.Graph, g.main, g.work.Head)
	return g, err
}

// requireAdmitted refuses a deed that leaves no signed commit, if names are proved and this laptop is not admitted.
// One that has taken an invitation is admitted before its first commit lists it, if that invitation still holds.
func (g *gate) requireAdmitted(ctx context.Context, deed string) error {
	if !g.inForce.NamesProved {
		return nil
	}
	key, err := g.db.repo.OwnKey()
	if err != nil {
		return err
	}
	person, err := remote.WithJoinsOn(ctx, g.db.repo.Graph, g.refs, g.inForce).Members.Person(members.Address(g.author))
	if err == nil {
		person, err = g.work.WithOwnJoins(person, g.author)
	}
	if person.MaySign(key) || err != nil {
		return err
	}
	return fmt.Errorf("only an admitted laptop can %s: names are proved, and this one, %s, is revoked or not admitted under %s. Ask a curator for an invitation, or sync if it has taken one",
		deed, key.Short(), members.Address(g.author))
}

// requireProved refuses a new branch or tag that has work which the rule of names holds.
func (g *gate) requireProved(ctx context.Context, tip *history.Commit) error {
	if doubted, err := remote.DoubtsFounding(ctx, g.db.repo.Graph, g.refs, tip); !doubted {
		return err
	}
	return fmt.Errorf("%w take in work whose name no admitted laptop proves, and only by a review. A sync saves it for that", ErrNotCurator)
}

// requireUnheld refuses to move a shared branch to tip if a lander would hold any of that.
func (g *gate) requireUnheld(ctx context.Context, branch string, tip *history.Commit) error {
	r := g.db.repo
	shared, err := r.Graph.Load(g.refs[branch])
	if err != nil {
		return err
	}
	if branch == repo.MainBranch {
		if takesBack, err := r.TakesBack(ctx, shared, tip); takesBack || err != nil {
			return cmp.Or(err, errors.New("this would take back work that main has, which was held or turned down elsewhere. A sync saves it for review"))
		}
	}
	inForce, err := rules.At(ctx, r.Graph, shared, g.work.Head)
	if branch != repo.MainBranch && err == nil {
		inForce, err = inForce.WithNamesAt(ctx, r.Graph, g.main)
	}
	if err != nil {
		return err
	}
	breaches, err := r.BreachesUnder(ctx, remote.WithJoinsOn(ctx, r.Graph, g.refs, inForce), g.refs, shared, tip)
	reasons := strings.Join(reasonsOf(breaches), "; ")
	switch {
	case err != nil:
		return err
	case len(breaches) == 0:
		return g.requireNoMeddling(ctx, inForce, branch, shared, tip)
	case breaches[0].Rule == rules.Names:
		return fmt.Errorf("%w take in work that %s, and only by a review. A sync saves it for that", ErrNotCurator, reasons)
	}
	return fmt.Errorf("%w push work that %s. A sync saves it for review", ErrNotCurator, reasons)
}

func (g *gate) requireNoMeddling(ctx context.Context, inForce rules.Rules, branch string, shared, tip *history.Commit) error {
	if !inForce.Guarded() && !inForce.NamesProved {
		return nil
	}
	landed := g.db.repo.Graph.Ancestry(shared)
	commits, err := landed.Missing(tip)
	if err != nil {
		return err
	}
	heads, err := remote.ReviewHeads(g.db.repo.Graph, g.refs, branch)
	if err != nil {
		return err
	}
	meddled, err := inForce.MeddledWith(landed, commits, heads)
	if err != nil {
		return err
	}
	withdraws, err := g.db.repo.Withdraws(ctx, inForce, g.refs, commits)
	if err != nil || !withdraws && len(meddled) == 0 {
		return err
	}
	return fmt.Errorf("%w push work that settles or changes what somebody else has waiting for review. A sync saves it", ErrNotCurator)
}
