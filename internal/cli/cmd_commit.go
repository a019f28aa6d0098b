package cli

import (
	"context"
	"fmt"
	"strings"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) commitCommand() *cobra.Command {
	var message string
	cmd := &cobra.Command{
		Use:     "commit -m MESSAGE",
		Short:   "Commit every change",
		Long:    "Commit every change. The commit is on disk when it is reported. Exits 3 while conflict rows remain.",
		Example: `  tabletrail commit -m "Counts from the weir"`,
		Args:    cobra.NoArgs,
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, _ []string) error {
			done, err := db.Commit(ctx, message)
			if err != nil {
				return err
			}
			if state, err := db.State(); err == nil && !state.HasName() {
				a.tell("This commit has no author's name. Before you share the database, run 'tabletrail config user.name \"Your Name\"'.")
			}
			a.tellWarnings(done, ". If that is a mistake, take it back with undo")
			return a.report(done, "%s", committedLine(done))
		}),
	}
	cmd.Flags().StringVarP(&message, "message", "m", "", "what changed, and why")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		return usageIf(strings.TrimSpace(message) == "", `say what changed, as in -m "Counts from the weir"`)
	}
	return cmd
}

func committedLine(done tabletrail.CommitResult) string {
	line := fmt.Sprintf("committed %s on %s", tabletrail.Hash(done.Commit).Short(), done.Branch)
	if done.Rows != nil {
		line += ": " + done.Rows.String()
	}
	return line
}

func (a *app) tellWarnings(done tabletrail.CommitResult, advice string) {
	for _, b := range done.LargeBlobs {
		a.tell("warning: every laptop will download the %s that this commit puts in the BLOB column %s of %s, and keep them for good. "+
			"A FILE travels only to those who open it. Undo the commit unless it has been synced, and convert the column with this SQL: %s",
			megabytes(b.Bytes), oneLine(b.Column), oneLine(b.Table), oneLine(b.Convert))
	}
	if n := len(done.MissingFiles); n > 0 {
		a.tell("warning: this commit names %s that neither this laptop nor any host is known to have, such as %s. If you have the original, attach it again",
			plural(n, "file"), oneLine(done.MissingFiles[0].Name))
	}
	if len(done.WouldBeHeld) > 0 {
		a.tell("%s%s", wouldBeHeldLine(done.WouldBeHeld), advice)
	}
}

func wouldBeHeldLine(reasons []string) string {
	return "warning: a rule will hold part of this work for a curator, since it " + oneLine(strings.Join(reasons, "; "))
}
