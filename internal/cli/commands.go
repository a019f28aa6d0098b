package cli

import (
	"github.com/spf13/cobra"

	"tabletrail/internal/host/hostcmd"
)

// commands returns every command.
func (a *app) commands() []*cobra.Command {
	return []*cobra.Command{
		a.initCommand(),
		a.importCommand(),
		a.exportCommand(),
		a.sqlCommand(),
		a.commitCommand(),
		a.branchCommand(),
		a.switchCommand(),
		a.mergeCommand(),
		a.conflictsCommand(),
		a.resolveCommand(),
		a.revertCommand(),
		a.reviewCommand(),
		a.statusCommand(),
		a.diffCommand(),
		a.logCommand(),
		a.demoCommand(),
		a.hashCommand(),
		a.cloneCommand(),
		a.remoteCommand(),
		a.fetchCommand(),
		a.pullCommand(),
		a.pushCommand(),
		a.syncCommand(),
		a.verifyCommand(),
		a.gcCommand(),
		hostcmd.Command(),
	}
}
