package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

// narrowingFlags pick some rows, one version or one host. Leaving one out means all, now or the usual one.
var narrowingFlags = []string{"at", "base", "from", "remote", "since", "table", "until", "where"}

// refuseEmptyFlags keeps a script's unset variable from standing for everything.
func refuseEmptyFlags(cmd *cobra.Command) error {
	for _, name := range narrowingFlags {
		if flag := cmd.Flags().Lookup(name); flag != nil && flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s is empty: give it a value, or leave it out", name)
		}
	}
	return nil
}
