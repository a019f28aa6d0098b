package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tabletrail/internal/inspect"
	"tabletrail/internal/repo"
)

func (a *app) statusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show what is uncommitted, unsynced or waiting",
		Long: "Show the uncommitted changes, an open merge, how the branch stands to the host's, and the work that waits\n" +
			"for review. It needs no network: what it says of the host is as of the last sync or fetch.",
		Example: "  tabletrail status\n  tabletrail status --json",
		Args:    cobra.NoArgs,
		RunE: a.viewing(func(ctx context.Context, w *repo.Work, _ []string) error {
			s, err := inspect.StatusOf(ctx, w)
			if err != nil {
				return err
			}
			if a.json {
				return a.report(s, "")
			}
			return a.page().status(s)
		}),
	}
}

func (p page) status(s *inspect.Status) error {
	p.line("on branch %s, at %s", s.Branch, s.Head.Short())
	if s.Ahead > 0 {
		p.line("ahead of %s by %s: 'tabletrail sync' saves your work on the host", s.Upstream, plural(s.Ahead, "commit"))
	}
	if s.Behind > 0 {
		p.line("behind %s by %s: 'tabletrail sync' catches up", s.Upstream, plural(s.Behind, "commit"))
	}
	if s.Upstream != "" && s.Ahead+s.Behind == 0 {
		p.line("level with %s, as last fetched", s.Upstream)
	}
	if len(s.Reviews) > 0 {
		p.line("%d waiting for review: see 'tabletrail review --list'", len(s.Reviews))
	}
	if s.Merging {
		p.line("a merge is open: see 'tabletrail conflicts'")
	}
	if len(s.Tables)+len(s.Views) > 0 {
		p.line("uncommitted changes:")
		p.summaries("  ", s.Tables, s.Views)
	} else if s.Clean {
		p.line("nothing to commit")
	}
	return p.Flush()
}
