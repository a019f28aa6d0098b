package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"tabletrail/internal/history"
	"tabletrail/internal/inspect"
	"tabletrail/internal/repo"
)

func (a *app) logCommand() *cobra.Command {
	var most uint
	cmd := &cobra.Command{
		Use:     "log [REV]",
		Short:   "List commits, newest first",
		Example: "  tabletrail log -n 10\n  tabletrail log origin/main",
		Args:    cobra.MaximumNArgs(1),
		RunE: a.viewing(func(_ context.Context, w *repo.Work, args []string) error {
			head, err := w.Resolve(argument(args, 0, "HEAD"))
			if err != nil {
				return err
			}
			p, n := a.page(), 0
			if a.json {
				p.raw(`{"commits":[`)
			}
			for c, err := range w.Repo.Graph.Log(head) {
				if err == nil {
					err = p.err()
				}
				if err != nil {
					return err
				}
				if a.json {
					p.comma(n)
					p.json(inspect.EntryOf(c))
				} else {
					p.line("%s", headline(c))
				}
				if n++; uint(n) == most {
					break
				}
			}
			if a.json {
				p.raw("]}\n")
			}
			return p.Flush()
		}),
	}
	cmd.Flags().UintVarP(&most, "max-count", "n", 0, "list at most this `many`")
	return cmd
}

// headline is a commit in one line. Its time is the author's own.
func headline(c *history.Commit) string {
	subject, _, _ := strings.Cut(c.Message, "\n")
	return strings.Join([]string{c.Hash.Short(), c.Time.Format("2006-01-02 15:04"), c.Author, subject}, "  ")
}
