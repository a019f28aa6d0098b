package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tabletrail/internal/repo"
)

func (a *app) cloneCommand() *cobra.Command {
	var seed, endpoint string
	cmd := &cobra.Command{
		Use:     "clone URL DIR [--seed DB]",
		Short:   "Make a full copy of a shared database",
		Long:    "Make a full copy of a shared database. If it is cut short, run it again: it goes on from where it was.",
		Example: "  tabletrail clone s3://surveys/rivers rivers\n  tabletrail clone s3://surveys/rivers rivers --seed /media/usb/rivers",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			stored, err := newRemote(cmd.Context(), args[0], endpoint)
			if err != nil {
				return err
			}
			dir := a.path(args[1])
			var r *repo.Repo
			if seed == "" {
				r, err = repo.Create(dir, a.options())
			} else {
				r, err = repo.CreateFrom(dir, seed, a.options())
			}
			if err != nil {
				return err
			}
			if err := errors.Join(a.clone(cmd.Context(), r, stored), r.Close()); err != nil {
				return err
			}
			return a.report(map[string]string{"folder": dir}, "cloned into %s", dir)
		},
	}
	cmd.Flags().StringVar(&seed, "seed", "", "take what can be had from the copy in this `folder`, and fetch only the rest")
	cmd.Flags().StringVar(&endpoint, "endpoint", "", "the `URL` of an S3 host other than AWS, or several with commas between")
	return cmd
}

func (a *app) clone(ctx context.Context, r *repo.Repo, stored repo.Remote) error {
	err := r.Note(func(n *repo.Notes) error {
		if earlier := n.Remotes[defaultRemote]; earlier.URL == stored.URL {
			stored.Branches, stored.Tags, stored.Seen = earlier.Branches, earlier.Tags, earlier.Seen
		}
		n.Remotes[defaultRemote] = stored
		return nil
	})
	if err != nil {
		return err
	}
	host, err := a.connect(ctx, r, defaultRemote, nil)
	if err == nil {
		err = host.Clone(ctx)
	}
	if err != nil {
		return fmt.Errorf("cloning %s: %w", stored.URL, err)
	}
	return nil
}
