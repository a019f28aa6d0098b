package regions

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// The exchange signs a relay of each commit that it translates, which says whose key made the original. It judges nobody:
// the rule of names holds that key against the whole's members when the work lands. A relay is no part of its commit, so
// two exchanges still write the same ones.

// A notary signs the relays of one round.
type notary struct {
	members.Relayer
	whole *history.Graph
	// refs are the whole's branches, and inForce its rules.
	refs    history.Refs
	inForce rules.Rules
}

func (x *Exchange) notaryAt(w *whole) (n notary, err error) {
	who, errWho := x.who()
	key, _ := x.Whole.Repo.SigningKey() // where names are proved, a laptop without one is no curator's
	n = notary{Relayer: members.Relayer{Address: members.Address(who.Author), Key: key}, whole: x.Whole.Repo.Graph, refs: w.branches}
	n.inForce, err = w.rules()
	return n, errors.Join(errWho, err)
}

// requireNational refuses a curator who has been let into regions alone, since the others don't know her keys.
func requireNational(inForce rules.Rules, author string) error {
	person, err := inForce.Members.Person(members.Address(author))
	if regions := person.Regions(); regions != nil {
		return fmt.Errorf("%w exchange work with the regions, and only if invited to the whole survey: %s is a member of %s alone",
			rules.ErrNotCurator, members.Address(author), strings.Join(regions, ", "))
	}
	return err
}

// signers finds which keys made the commits of a region.
type signers struct {
	prover *members.Prover
	keys   history.OneTable
}

func signersOf(g *history.Graph) signers {
	return signers{members.NewProver(g), history.OneTable{Graph: g, Layout: members.Layout(), Known: map[chunk.Hash]tree.Tree{}}}
}

// of returns the proofs of a commit. Its signature leaves out a key that its own tables list.
func (s signers) of(ctx context.Context, c *history.Commit) ([]members.Proof, error) {
	rows, err := s.keys.At(ctx, c)
	if err != nil {
		return nil, err
	}
	person, err := members.RosterIn(rows).Person(members.Address(c.Author))
	if err != nil {
		return nil, err
	}
	return s.prover.AllProofs(c, person)
}

// signLifted relays the lifted commits of a region's work that the whole's host lacks.
func (n notary) signLifted(ctx context.Context, r *region, work []remote.Work) error {
	if len(work) == 0 {
		return nil
	}
	saved, err := n.whole.LoadAll(slices.Collect(maps.Values(n.refs)))
	if err != nil {
		return err
	}
	fresh, err := n.whole.Ancestry(saved...).Missing(seq.Map(work, func(w remote.Work) *history.Commit { return w.Tip })...)
	s := signersOf(r.graph())
	for i := 0; i < len(fresh) && err == nil; i++ {
		if fresh[i].IsLifted() {
			err = n.signTwin(ctx, r, s, fresh[i])
		}
	}
	return err
}

func (n notary) signTwin(ctx context.Context, r *region, s signers, twin *history.Commit) error {
	local := r.graph()
	c, err := local.Load(twin.Lifting().Original)
	if err != nil {
		return err
	}
	proofs, errProofs := s.of(ctx, c)
	person, err := n.inForce.Members.Person(members.Address(c.Author))
	if err := errors.Join(errProofs, err); err != nil {
		return err
	}
	// The whole takes nothing from the merge of a region's lander, so a member's is not made again.
	isMembers := slices.ContainsFunc(proofs, func(p members.Proof) bool { return person.MaySign(p.Key) })
	sound := false
	if n.inForce.NamesProved && isProgramsWork(c) && (!isMembers || !twin.OnlyJoins() || !c.LandedAtHome()) {
		if sound, err = r.saysNothing(ctx, c); !sound {
			proofs = nil
		}
	}
	if !c.LoweredFrom().IsZero() { // see lostFields
		proof, errProof := members.NewProver(local).Heeding(n.inForce.Relayers(ctx, local)).ByAnyone(c, person)
		sound, err = isSignedImage(local, n.inForce, c)
		proofs, err = []members.Proof{proof}, errors.Join(errProof, err)
	}
	if ctx.Err() != nil || repo.IsOwnFault(err) || isSetback(err) { // any other failure leaves it in doubt
		return errors.Join(err, ctx.Err())
	}
	n.Relay(n.whole, twin, sound, proofs...)
	return nil
}

// saysNothing is rules.SaysNothing, which may make a merge.
func (r *region) saysNothing(ctx context.Context, c *history.Commit) (bool, error) {
	local, sound := r.graph(), false
	err := r.attempts.tryUnlessStruck(ctx, c, func(ctx context.Context) (err error) {
		sound, err = rules.SaysNothing(ctx, local, c)
		return err
	})
	return err == nil && sound, err
}

// isProgramsWork reports whether a commit claims to be a lander's.
func isProgramsWork(c *history.Commit) bool {
	return !c.IsTranslated() && (c.IsLanders() || c.Holding() != nil && !c.TurnsDown() || rules.IsRejoining(c) && c.Reverted().IsZero())
}

// signLowered relays an image, and those under it that the region's main lacks. Each names its author's key if the whole has that.
func (n notary) signLowered(ctx context.Context, r *region, image *history.Commit) error {
	fresh, err := r.graph().Ancestry(r.head).Missing(image)
	if len(fresh) == 0 || err != nil {
		return err
	}
	if err := n.requireKnown(ctx, r); err != nil {
		return err
	}
	prover := members.NewProver(n.whole).Heeding(n.inForce.Relayers(ctx, n.whole))
	for _, c := range fresh {
		if c.LoweredFrom().IsZero() || r.pairs.hasLifted(c) {
			continue
		}
		original, errOriginal := n.whole.Load(c.LoweredFrom())
		person, err := n.inForce.Members.Person(members.Address(c.Author))
		if err := errors.Join(errOriginal, err); err != nil {
			return err
		}
		proof, err := prover.ByAnyone(original, person)
		if err != nil {
			return err
		}
		n.Relay(r.graph(), c, true, proof)
	}
	return nil
}

// requireKnown refuses if a region's laptops would not take this laptop's word, while they would another's that the whole has.
func (n notary) requireKnown(ctx context.Context, r *region) error {
	there, err := rules.Alone(ctx, r.graph(), r.receipt)
	if !there.NamesProved || n.Key == nil || err != nil {
		return err
	}
	own, err := n.inForce.Members.Person(n.Address)
	if err != nil {
		return err
	}
	if known, err := there.MayRelay(n.Address, signature.KeyOf(n.Key), own); known || err != nil {
		return err
	}
	for row, err := range there.Members.All() {
		mayThere, errThere := there.MayRelay(row.Address, row.Laptop(), nil)
		mayNow, errNow := n.inForce.MayRelay(row.Address, row.Laptop(), nil)
		if err := errors.Join(err, errThere, errNow); err != nil {
			return err
		}
		if mayThere && mayNow {
			return fmt.Errorf("it has not heard that this laptop is a curator's, and would not take its word: "+
				"first run one exchange on a laptop that it knows, such as %s of %s", row.Laptop().Short(), row.Address)
		}
	}
	return nil
}

// checkSigners returns the first of a region's lifted commits whose relay names a key that did not make its original.
func checkSigners(ctx context.Context, whole *history.Graph, inForce rules.Rules, r *region) error {
	prover := members.NewProver(whole).Heeding(inForce.Relayers(ctx, whole))
	originals := members.NewProver(r.graph()).Heeding(inForce.Relayers(ctx, r.graph())) // an image is lifted after a restore
	twins, err := whole.LoadAll(slices.Collect(maps.Values(r.pairs.lifted)))
	slices.SortFunc(twins, history.OldestFirst)
	for _, twin := range twins {
		relays, errRelays := prover.Relays(twin)
		if err := errors.Join(err, errRelays, ctx.Err()); err != nil {
			return err
		}
		original, errOriginal := r.graph().Load(twin.Lifting().Original)
		if !twin.IsLifted() || errors.Is(errOriginal, chunk.ErrMissing) { // a review branch may have been closed, and cleaned up
			continue
		}
		for _, relay := range relays {
			proof, err := originals.By(original, relay.Relay.For)
			if err := errors.Join(errOriginal, err); err != nil {
				return err
			}
			if proof.Key != relay.Relay.For {
				return fmt.Errorf("commit %s is said to be from the laptop %s of %s, which has not signed its original, %s",
					twin.Hash.Short(), relay.Relay.For.Short(), twin.Author, original.Hash.Short())
			}
		}
	}
	return err
}
