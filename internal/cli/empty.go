package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// An empty text has a meaning of its own for these flags, and for the arguments of these commands.
var (
	flagsOfFreeText    = []string{"message", "null", "endpoint"}
	commandsOfFreeText = []string{"blame", "config", "rule", "sql"}
)

// refuseEmpty keeps a script's unset variable from standing for everything, or for the usual thing.
func refuseEmpty(cmd *cobra.Command) (err error) {
	if slices.Contains(cmd.Flags().Args(), "") && !slices.Contains(commandsOfFreeText, cmd.Name()) {
		return errors.New("an argument is empty: give it a value, or leave it out")
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		isRowKey := cmd.Name() == "log" && flag.Name == "key"
		if isEmpty(flag.Value) && !isRowKey && !slices.Contains(flagsOfFreeText, flag.Name) {
			err = fmt.Errorf("--%s is empty: give it a value, or leave it out", flag.Name)
		}
	})
	return err
}

func isEmpty(v pflag.Value) bool {
	if list, ok := v.(pflag.SliceValue); ok {
		return len(list.GetSlice()) == 0 || slices.Contains(list.GetSlice(), "")
	}
	return v.String() == ""
}
