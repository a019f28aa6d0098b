package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail"

	"github.com/spf13/cobra"
)

func settings() []string {
	return []string{"user.name", "user.email", "files.cache", tabletrail.WatchSetting}
}

func (a *app) configCommand() *cobra.Command {
	var unset bool
	cmd := &cobra.Command{
		Use:   "config [NAME [VALUE]] [--unset]",
		Short: "Show or set who signs this laptop's commits",
		Long: "Show or set user.name and user.email, which sign this database's commits. They stay on this laptop.\n" +
			"TABLETRAIL_AUTHOR overrides them, and without them the login name is used. One such as root is refused.\n" +
			"files.cache is how many megabytes of fetched files this laptop keeps. The default is 2000.\n" +
			"page.watch is on if the page syncs by itself, and otherwise off.",
		Example: "  tabletrail config user.name \"Ana Silva\"\n  tabletrail config user.email ana@example.org\n  tabletrail config",
		Args:    cobra.MaximumNArgs(2),
		RunE: a.inDB(func(_ context.Context, db *tabletrail.DB, args []string) error {
			switch {
			case len(args) > 0 && !slices.Contains(settings(), args[0]):
				return usageError{fmt.Errorf("there is no setting %s, only %s", args[0], strings.Join(settings(), ", "))}
			case unset && len(args) != 1:
				return usageError{errors.New("name one setting to unset")}
			case unset || len(args) == 2:
				setting := map[string]string{args[0]: strings.TrimSpace(argOr(args, 1, ""))}
				if err := db.Configure(setting); err != nil {
					return err
				}
				return a.report(setting, "")
			}
			return a.showConfig(db, args)
		}),
	}
	cmd.Flags().BoolVar(&unset, "unset", false, "remove the setting")
	return cmd
}

func (a *app) showConfig(db *tabletrail.DB, args []string) error {
	config, err := db.Config()
	if err != nil {
		return err
	}
	if len(args) > 0 {
		text, ok := config[args[0]]
		if !ok {
			return fmt.Errorf("%s is not set", args[0])
		}
		return a.report(map[string]string{args[0]: text}, "%s", text)
	}
	if a.json {
		return a.report(config, "")
	}
	p := a.page()
	for _, name := range slices.Sorted(maps.Keys(config)) {
		p.line("%s=%s", name, config[name])
	}
	return p.Flush()
}
