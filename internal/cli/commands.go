package cli

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"tabletrail"
	"tabletrail/internal/host/hostcmd"
)

// A group is some commands that help lists together.
type group struct {
	title    string
	commands []*cobra.Command
}

// groups returns every command, in the order of help.
func (a *app) groups() []group {
	type list = []*cobra.Command
	return []group{
		{"Start", list{
			a.demoCommand(), a.initCommand(), a.cloneCommand(), a.inviteCommand(), a.joinCommand(), a.membersCommand(), a.readersCommand(),
			a.configCommand(),
		}},
		{"Every day", list{
			a.uiCommand(), a.importCommand(), a.exportCommand(), a.sqlCommand(), a.statusCommand(), a.commitCommand(), a.syncCommand(),
			a.linkCommand(), a.filesCommand(),
		}},
		{"Look", list{
			a.tablesCommand(), a.schemaCommand(), a.describeCommand(), a.diffCommand(), a.logCommand(), a.showCommand(), a.blameCommand(), a.hashCommand(),
		}},
		{"Settle clashes", list{
			a.reviewCommand(), a.conflictsCommand(), a.resolveCommand(), a.ruleCommand(),
		}},
		{"Branch and undo", list{
			a.branchCommand(), a.switchCommand(), a.mergeCommand(), a.tagCommand(), a.restoreCommand(), a.undoCommand(), a.revertCommand(), a.eraseCommand(),
		}},
		{"Hosts and upkeep", list{
			a.remoteCommand(), a.fetchCommand(), a.pullCommand(), a.pushCommand(), a.verifyCommand(), a.gcCommand(),
			a.regionsCommand(), a.exchangeCommand(), hostcmd.Command(),
		}},
	}
}

const about = `A versioned table database that people edit offline and share through a bucket.

Exit codes:
  0  done
  1  error; nothing changed
  2  wrong usage
  3  conflict rows remain, or sync saved the work for review
  4  push refused: not a fast-forward
  5  host unreachable; this call saved nothing there
  6  no answer came: the work is on the host whole or not at all, and the next sync says which
  7  the rows are saved, but some of their files are still only on this laptop
  8  it failed after doing its work, or some of it: look before you run it again`

func (a *app) rootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	var version bool
	root := &cobra.Command{
		Use:  "tabletrail",
		Long: about,
		Example: `  tabletrail clone s3://surveys/rivers rivers && cd rivers
  tabletrail import samples today.xlsx --update
  tabletrail sync -m "Samples from the weir"`,
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups(), refuseEmpty(cmd))
			a.started = err == nil
			return err
		},
		RunE: func(cmd *cobra.Command, _ []string) error {
			if version {
				return a.printVersion()
			}
			return cmd.Help()
		},
	}
	root.Flags().BoolVar(&version, "version", false, "print the version")
	root.PersistentFlags().StringVarP(&a.dir, "directory", "C", ".", "run in the database in this `folder`")
	root.PersistentFlags().BoolVar(&a.json, "json", false, "print one JSON object")
	for _, g := range a.groups() {
		root.AddGroup(&cobra.Group{ID: g.title, Title: g.title + ":"})
		for _, cmd := range g.commands {
			cmd.GroupID = g.title
			root.AddCommand(cmd)
			explainArguments(cmd)
		}
	}
	root.AddCommand(a.rehearseCommand())
	return root
}

// rehearseCommand is for the program's own use: see tabletrail.RehearseWith.
func (a *app) rehearseCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "rehearse",
		Hidden: true,
		RunE:   a.inDB(func(ctx context.Context, db *tabletrail.DB, _ []string) error { return db.Rehearse(ctx, a.stdin) }),
	}
}

func (a *app) printVersion() error {
	source := ""
	from := ""
	platform := runtime.GOOS + "/" + runtime.GOARCH
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == "vcs.revision" {
				source = s.Value
				from = fmt.Sprintf("commit %.12s, ", s.Value)
			}
		}
	}
	return a.report(map[string]any{"version": tabletrail.Version, "format": tabletrail.StoredFormat, "source": source, "go": runtime.Version(), "platform": platform},
		"tabletrail %s (format %d, %s%s, %s)", tabletrail.Version, tabletrail.StoredFormat, from, runtime.Version(), platform)
}
