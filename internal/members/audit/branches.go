package audit

import (
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
)

// SideBranches finds the commits on the home's side branches that bear a member's name, and that none of their laptops made.
// No laptop keeps these findings, since main takes no such commit unasked.
func SideBranches(ctx context.Context, g *history.Graph, branches history.Refs, main *history.Commit) (found []Finding, err error) {
	inForce, err := rules.Alone(ctx, g, main)
	if !inForce.NamesProved || err != nil {
		return nil, err
	}
	for _, name := range branches.Names() {
		head, err := g.Load(branches[name])
		if err != nil {
			return nil, err
		}
		forged, err := forgedBeside(ctx, g, inForce, main, head)
		if err != nil {
			return nil, err
		}
		for _, c := range forged {
			text := fmt.Sprintf("commit %s on the branch %s is under the name %s, which no key of theirs proves", c.Hash.Short(), name, c.Author)
			found = append(found, Finding{Commit: c.Hash, Text: text})
		}
	}
	return found, nil
}

// forgedBeside passes over what was made while names were trusted.
func forgedBeside(ctx context.Context, g *history.Graph, inForce rules.Rules, main, head *history.Commit) (forged []*history.Commit, err error) {
	onBranch, err := rules.Alone(ctx, g, head) // a laptop whose first commit is a merge lists its key only afterwards
	if err != nil {
		return nil, err
	}
	commits, err := g.Ancestry(main).Missing(head)
	prover := members.NewProver(g).Heeding(pastRelayers(ctx, g, inForce))
	for _, c := range commits {
		then, errRules := rules.Alone(ctx, g, c)
		person, err := inForce.Members.Person(members.Address(c.Author))
		if err := errors.Join(errRules, err); err != nil {
			return nil, err
		}
		if !then.NamesProved || len(person) == 0 || c.IsLanders() || c.Holding() != nil {
			continue
		}
		byMain, errMain := prover.ProvesName(inForce.Members, c)
		byBranch, err := prover.ProvesName(onBranch.Members, c)
		if err := errors.Join(errMain, err); err != nil {
			return nil, err
		}
		if !byMain && (!byBranch || !hasInvitationLeft(person)) {
			forged = append(forged, c)
		}
	}
	return forged, err
}

// hasInvitationLeft reports whether a person may have joined on a side branch alone, perhaps before they were revoked.
func hasInvitationLeft(person members.Person) bool {
	unrevoked := make(members.Person, len(person))
	for i, row := range person {
		row.Revoked = false
		unrevoked[i] = row
	}
	return unrevoked.HasUnusedInvitation()
}
