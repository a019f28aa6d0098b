package roster

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/gate"
	"tabletrail/internal/members"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/tree"
)

// A curator may invite or admit somebody whom another has revoked, before either has heard of the other. The two then meet
// by a sync, a push, a carrier or the putting back of what a host lost. However they met, the history shows it.

// LateKeys returns the keys that a revocation had not heard of, as they are once revoked. It returns none unless this
// laptop may revoke them. before is the copy as it was when the sync that brought them began.
func LateKeys(ctx context.Context, l *laptop.Laptop, before *repo.Work) ([]members.Row, error) {
	w, err := l.Repo.View()
	if err != nil || w.Branch != repo.MainBranch || !w.Merge.IsZero() {
		return nil, err
	}
	all, err := membersPartlyRevoked(w)
	if len(all) == 0 || err != nil {
		return nil, err
	}
	who, err := l.Sign(w)
	if err != nil {
		return nil, err
	}
	inForce, err := rules.At(ctx, w.Repo.Graph, w.Head, w.Head)
	if err != nil || !inForce.NamesProved || gate.RequireCuratorUnder(l, inForce, "", who.Author) != nil {
		return nil, err
	}
	return missedByRevocations(ctx, before, w, all)
}

// grants reports whether a row lets a laptop in by a curator's word.
func grants(row members.Row) bool {
	return !row.Revoked && (row.Kind == members.Invitation || row.Kind == members.Admitted)
}

// membersPartlyRevoked returns, by address, those who have both a revoked row and one that grants.
func membersPartlyRevoked(w *repo.Work) (map[string]members.Person, error) {
	all := map[string]members.Person{}
	for row, err := range members.RosterOf(w.Data).All() {
		if err != nil {
			return nil, err
		}
		all[row.Address] = append(all[row.Address], row)
	}
	for address, person := range all {
		if !slices.ContainsFunc(person, grants) || len(revoking(person)) == len(person) {
			delete(all, address)
		}
	}
	return all, nil
}

// missedByRevocations returns the rows of some people that their revocations missed, as they are once revoked. One that an
// earlier release landed is left as it is, since its curators have worked with the result.
func missedByRevocations(ctx context.Context, before, w *repo.Work, people map[string]members.Person) (missed []members.Row, err error) {
	log := memberLog{graph: w.Repo.Graph}
	if log.charter, err = rules.NewCharter(log.graph); err != nil {
		return nil, err
	}
	if log.edits, err = log.graph.Ancestry().MissingOf(history.Editing(history.RefTo(members.Layout())), w.Head); err != nil {
		return nil, err
	}
	log.edits = slices.DeleteFunc(log.edits, func(c *history.Commit) bool { return len(c.Parents) != 1 })
	shared, err := before.RemoteHead(before.Metadata.LatestHome(), repo.MainBranch)
	if shared == nil {
		return nil, err
	}
	for _, c := range log.edits {
		meant := mayBeRevokedBy(c, people)
		if len(meant) == 0 {
			continue
		}
		if !c.IsStamped() {
			if landed, err := log.graph.IsAncestor(c, shared); err != nil {
				return nil, err
			} else if landed {
				continue
			}
		}
		for _, address := range meant {
			rows, err := log.missedBy(ctx, c, people[address])
			if err != nil {
				return nil, err
			}
			missed = append(missed, revoking(rows)...)
		}
	}
	return missed, nil
}

// revokesSeveral matches the message of a commit that shuts out everybody whose rows it writes.
var revokesSeveral = regexp.MustCompile(`^` + revokeMessage + `\d+ people$`)

// mayBeRevokedBy returns the addresses of those among some people whom a commit has shut out, if it writes their rows.
func mayBeRevokedBy(c *history.Commit, people map[string]members.Person) []string {
	if revokesSeveral.MatchString(c.Message) {
		return slices.Sorted(maps.Keys(people))
	}
	if address, revokes := strings.CutPrefix(c.Message, revokeMessage); revokes && people[address] != nil {
		return []string{address}
	}
	return nil
}

// A memberLog has the commits that edit the members, merges aside.
type memberLog struct {
	graph   *history.Graph
	charter rules.Charter
	edits   []*history.Commit
}

// missedBy returns those of a person's rows that were granted beside a revocation, and not after it. It returns none if
// the revocation was turned down or taken back.
func (log memberLog) missedBy(ctx context.Context, revocation *history.Commit, person members.Person) (members.Person, error) {
	address := person[0].Address
	revoked, err := log.writtenBy(ctx, revocation, address)
	isUndone := func(row members.Row) bool {
		now, _ := person.Row(row.Key)
		return !now.Revoked
	}
	if len(revoked) == 0 || slices.ContainsFunc(revoked, isUndone) {
		return nil, err
	}
	beside, err := log.graph.Ancestry(revocation).MissingOf(history.Editing(history.RefTo(members.Layout())), log.edits...)
	if err != nil {
		return nil, err
	}
	var unheard, meant members.Person
	for _, c := range slices.DeleteFunc(beside, func(c *history.Commit) bool { return len(c.Parents) != 1 }) {
		rows, err := log.writtenBy(ctx, c, address)
		rows = slices.DeleteFunc(rows, func(row members.Row) bool { return !grants(row) })
		follows := false
		if len(rows) > 0 {
			follows, err = log.graph.IsAncestor(revocation, c)
		}
		switch {
		case err != nil:
			return nil, err
		case follows:
			meant = append(meant, rows...)
		default:
			unheard = append(unheard, rows...)
		}
	}
	return slices.DeleteFunc(slices.Clone(person), func(row members.Row) bool {
		grant := row.Key
		if row.Kind != members.Invitation && row.Kind != members.Admitted {
			grant = row.Invitation
		}
		_, isUnheard := unheard.Row(grant)
		_, isMeant := meant.Row(grant)
		return !isUnheard || isMeant
	}), nil
}

// writtenBy returns the rows of an address that a commit adds or changes.
func (log memberLog) writtenBy(ctx context.Context, c *history.Commit, address string) (members.Person, error) {
	parent, err := log.graph.Load(c.Parents[0])
	if err != nil {
		return nil, err
	}
	was, err := log.personAt(ctx, parent, address)
	if err != nil {
		return nil, err
	}
	now, err := log.personAt(ctx, c, address)
	return slices.DeleteFunc(now, func(row members.Row) bool {
		old, had := was.Row(row.Key)
		return had && tree.SameValue(old.Cells(), row.Cells())
	}), err
}

func (log memberLog) personAt(ctx context.Context, c *history.Commit, address string) (members.Person, error) {
	rows, err := log.charter.At(ctx, c)
	if err != nil {
		return nil, err
	}
	return members.RosterIn(rows[1]).Person(address)
}
