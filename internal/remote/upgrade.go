package remote

import (
	"context"
	"fmt"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// CheckUpgrade returns an error that wraps rules.ErrNotCurator if a swap of v would be the first to upgrade the survey,
// and that is not for this laptop's author to do. An upgrade shuts out every laptop that has an earlier release.
func (client *Client) CheckUpgrade(ctx context.Context, v *View) error {
	if !v.Outdated || client.Options.Author == "" {
		return nil
	}
	_, known, err := client.knownHome()
	isCarrier := known.IsNamed() && !v.Holds(known.Host)
	if isCarrier || known.IsMarked() || err != nil { // a carrier applies no rules, and a marked home has been upgraded
		return err
	}
	refs, err := client.CatchUp(ctx, v)
	if format.IsDamage(err) { // a recovery goes by what the laptop has
		err = nil
	}
	if refs[repo.MainBranch].IsZero() || err != nil {
		return err
	}
	inForce, err := client.rulesAt(ctx, refs)
	if inForce.Trusts(client.Options.Author) || err != nil {
		return err
	}
	return fmt.Errorf("%w upgrade the survey to format %d, since that stops every laptop with an earlier release. Nothing was saved, and this laptop keeps its commits until one of them has synced: %s",
		rules.ErrNotCurator, format.Version, strings.Join(inForce.Curators, ", "))
}

// Upgrade gives a home of an earlier format an empty record, if this laptop's author is one of its curators. The others'
// work waits for that, and a curator may have nothing of their own to send.
func (client *Client) Upgrade(ctx context.Context) error {
	refs := client.Mirror.Refs
	if !client.Current().Outdated || !client.AtHome() || refs[repo.MainBranch].IsZero() {
		return nil
	}
	inForce, err := client.rulesAt(ctx, refs)
	if !inForce.Guarded() || !inForce.Trusts(client.Options.Author) || err != nil {
		return err
	}
	_, err = client.change(ctx, func(v *View, _ history.Refs) (*format.Record, error) {
		if !v.Outdated {
			return nil, nil
		}
		return &format.Record{}, nil
	})
	return err
}

func (client *Client) rulesAt(ctx context.Context, refs history.Refs) (rules.Rules, error) {
	main, err := client.Repo.Graph.Load(refs[repo.MainBranch])
	if err != nil {
		return rules.Rules{}, err
	}
	return rules.Alone(ctx, client.Repo.Graph, main)
}
