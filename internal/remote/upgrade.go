package remote

import (
	"context"
	"fmt"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// isUpgraded reports whether a view, which may be nil, is of a manifest in this release's format.
func (v *View) isUpgraded() bool { return v != nil && v.Generation > 0 && !v.Outdated }

// noteAge notes how far a host had come in a view, which may be nil.
func (v *View) noteAge(stored *repo.Remote) {
	stored.Upgraded = stored.Upgraded || v.isUpgraded()
	if stored.Seen.IsZero() && v != nil {
		stored.AfterNaming = v.Home.IsNamed()
	}
}

// CheckUpgrade returns an error that wraps rules.ErrNotCurator if a swap of v would be the first to upgrade the survey,
// and that is not for this laptop's author to do. An upgrade shuts out every laptop that has an earlier release.
func (client *Client) CheckUpgrade(ctx context.Context, v *View) error {
	if !v.Outdated || client.Options.Author == "" {
		return nil
	}
	found, err := client.roleBy(ctx, v.Manifest)
	if err != nil || client.isPlainlyCarrier(found) {
		return err
	}
	refs, err := client.CatchUp(ctx, v)
	if err != nil && !chunk.IsDamage(err) { // a repair goes by what the laptop has
		return err
	}
	return client.requireUpgrader(ctx, refs)
}

// isPlainlyCarrier reports whether the host is a carrier, which anybody may convert. Until the home has recorded its
// naming, that is only the word of whoever named it, who may have taken a stick for the home. So it counts only where the
// host is a folder and the home is a bucket.
func (client *Client) isPlainlyCarrier(found *role) bool {
	switch {
	case found.atHome:
		return false
	case found.shown.IsNamed() || found.home.IsMarked():
		return true
	}
	return bucketIn(client.Options.Address) == "" && bucketIn(found.home.Address) != ""
}

// CheckRecovery is CheckUpgrade for a host that has lost changes, perhaps all. It goes by what the laptop last saw there.
// Only a curator may recover a home of which nothing is left, since a former home that was emptied looks the same.
func (client *Client) CheckRecovery(ctx context.Context, v *View) error {
	notes, known, err := client.knownHome()
	refs := client.Mirror.Refs
	if err != nil || v.isUpgraded() || notes.Remotes[client.Name].Role == repo.Carrier {
		return err
	}
	if err := client.requireUpgrader(ctx, refs); err != nil {
		return err
	}
	if v.Version != "" || !known.IsMarked() || refs[repo.MainBranch].IsZero() || client.Options.Author == "" {
		return nil
	}
	if stamps, err := client.stamps(ctx, known.MarkerName()); len(stamps) > 0 || err != nil {
		return err
	}
	inForce, err := client.rulesAt(ctx, refs)
	if err != nil || inForce.Trusts(client.Options.Author) {
		return err
	}
	return fmt.Errorf("%w recover a home that is empty, since the survey may have moved. Ask one of them: %s", rules.ErrNotCurator, strings.Join(inForce.Curators, ", "))
}

// requireUpgrader refuses unless a home with these refs trusts this laptop's author, or has been upgraded before.
func (client *Client) requireUpgrader(ctx context.Context, refs history.Refs) error {
	notes, err := client.Repo.Metadata()
	if err != nil || notes.Remotes[client.Name].Upgraded || refs[repo.MainBranch].IsZero() || client.Options.Author == "" {
		return err
	}
	inForce, err := client.rulesAt(ctx, refs)
	if err != nil {
		return err
	}
	if may, err := client.mayUpgrade(inForce); may || err != nil {
		return err
	}
	return fmt.Errorf("%w upgrade the survey to format %d, since that stops every laptop with an earlier release. Nothing was saved, and this laptop keeps its commits until one of them has synced, on an admitted laptop: %s",
		rules.ErrNotCurator, format.Version, strings.Join(inForce.Curators, ", "))
}

// Convert gives a host of an earlier format an empty record, which shuts out its lander. It must come before any
// ticket: that lander would queue the work, and then set it aside as too new.
func (client *Client) Convert(ctx context.Context) error {
	if !client.Current().Outdated {
		return nil
	}
	_, err := client.Change(ctx, func(v *View, _ history.Refs) (*format.Record, error) {
		if !v.Outdated {
			return nil, nil
		}
		return &format.Record{}, nil
	})
	return err
}

// Upgrade converts a home of an earlier format, if this laptop's author is one of its curators. The others'
// work waits for that, and a curator may have nothing of their own to send.
func (client *Client) Upgrade(ctx context.Context) error {
	if due, err := client.owesUpgrade(ctx, client.Mirror.Refs); !due || err != nil {
		return err
	}
	if err := client.Convert(ctx); err != nil {
		return client.errNotUpgraded(err)
	}
	return nil
}

// MissedUpgrade returns the error of Upgrade for a sync that a failure has kept from calling it, or nil if the home
// doesn't wait for this laptop. It goes by the laptop's own rules, and asks nothing of the host.
func (client *Client) MissedUpgrade(ctx context.Context, failure error) error {
	w, err := client.Repo.View()
	if err != nil || client.Current() == nil {
		return err
	}
	own := history.Refs{repo.MainBranch: w.Branches[repo.MainBranch]}
	if due, err := client.owesUpgrade(context.WithoutCancel(ctx), own); !due || err != nil {
		return err
	}
	return client.errNotUpgraded(failure)
}

func (client *Client) errNotUpgraded(cause error) error {
	return fmt.Errorf("%s was not upgraded to format %d, so upgraded laptops can't save their work yet: %w", client.Name, format.Version, cause)
}

// owesUpgrade reports whether the host is a home of an earlier format that, by the rules at refs, waits for this laptop.
func (client *Client) owesUpgrade(ctx context.Context, refs history.Refs) (bool, error) {
	if !client.Current().Outdated || !client.AtHome() || refs[repo.MainBranch].IsZero() {
		return false, nil
	}
	inForce, err := client.rulesAt(ctx, refs)
	if !inForce.Guarded() || err != nil {
		return false, err
	}
	return client.mayUpgrade(inForce)
}

// mayUpgrade reports whether this laptop's author is a curator, and its key is neither revoked nor somebody else's. One
// that is not listed passes: a curator who has lost her key can get back in only through the home.
func (client *Client) mayUpgrade(inForce rules.Rules) (bool, error) {
	self := client.self()
	if !inForce.Trusts(self.Author) || !inForce.Guarded() || !inForce.NamesProved {
		return inForce.Trusts(self.Author), nil
	}
	key := signature.Key(self.Key)
	if owner, err := inForce.Members.OwnerOf(key); owner == "" || err != nil {
		return true, err
	}
	w, err := client.Repo.View()
	if err != nil {
		return false, err
	}
	person, err := inForce.Members.Person(members.Address(self.Author))
	if err == nil {
		person, err = w.WithOwnJoins(person, self.Author)
	}
	return person.MaySign(key), err
}

func (client *Client) rulesAt(ctx context.Context, refs history.Refs) (rules.Rules, error) {
	main, err := client.Repo.Graph.Load(refs[repo.MainBranch])
	if err != nil {
		return rules.Rules{}, err
	}
	return rules.Alone(ctx, client.Repo.Graph, main)
}
