package cli

import (
	"context"
	"errors"
	"strings"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) remoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "remote",
		Short:   "List, add, change or remove the hosts that the database is shared through",
		Example: "  tabletrail remote add origin s3://surveys/rivers\n  tabletrail remote add stick /media/usb/rivers",
		Args:    cobra.NoArgs,
		RunE:    a.inDB(a.listRemotes),
	}
	cmd.AddCommand(a.remoteAddCommand(), a.remoteSetCommand(), a.remoteRemoveCommand(), a.remoteHomeCommand(), a.remoteStandbyCommand(), a.remoteRecoverCommand())
	return cmd
}

func (a *app) listRemotes(_ context.Context, db *tabletrail.DB, _ []string) error {
	remotes, err := db.Remotes()
	if err != nil {
		return err
	}
	var lines, encrypted []string
	var home *string
	urls := map[string]string{}
	for _, remote := range remotes {
		urls[remote.Name] = remote.URL
		line := remote.Name + "\t" + remote.URL
		if remote.Home {
			home = &remote.Name
		}
		if remote.Standby {
			line += "\t(standby)"
		} else if remote.Carrier {
			line += "\t(carrier)"
		}
		if remote.Encrypted {
			line += "\t(encrypted)"
			encrypted = append(encrypted, remote.Name)
		}
		lines = append(lines, line)
	}
	if len(lines) == 0 {
		lines = []string{"no remotes"}
	}
	listed := map[string]any{"remotes": urls, "home": home}
	if len(encrypted) > 0 {
		listed["encrypted"] = encrypted
	}
	return a.report(listed, "%s", strings.Join(lines, "\n"))
}

func (a *app) remoteHomeCommand() *cobra.Command {
	var o tabletrail.HomeOptions
	cmd := &cobra.Command{
		Use:   "home NAME [--also | --force]",
		Short: "Name the survey's home, or move it",
		Long: `Name the survey's home: the one host that applies its rules and holds rows back. Every other remote is a carrier.
If the survey has a home already, this moves it. The new home gets all that the old one has, and that takes no more work.
Once the rules name curators, only they move the home. If it moves to the standby, every laptop follows by itself.
With --also, anybody can say that a remote is the present home under another address. Never say so of a copy or a backup.`,
		Example: "  tabletrail remote home origin\n  tabletrail remote add new s3://archive/rivers && tabletrail sync new && tabletrail remote home new",
		Args:    cobra.ExactArgs(1),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			if err := db.SetHome(ctx, args[0], o); err != nil {
				return err
			}
			if o.Also {
				return a.report(map[string]any{"home": args[0]}, "%s now counts as an address of the survey's home", args[0])
			}
			return a.report(map[string]any{"home": args[0]}, "%s is the survey's home", args[0])
		}),
	}
	cmd.Flags().BoolVar(&o.Also, "also", false, "say that the remote is the present home, under another address")
	cmd.Flags().BoolVar(&o.Force, "force", false, "go on although the old home can't be told, since it is gone")
	return cmd
}

func (a *app) remoteAddCommand() *cobra.Command {
	var endpoint string
	var key tabletrail.Key
	var encrypt bool
	cmd := &cobra.Command{
		Use:     "add NAME URL",
		Short:   "Add a host: s3://BUCKET/PREFIX, gs://, az:// or a folder",
		Example: "  tabletrail remote add origin s3://surveys/rivers --endpoint https://s3.example.org",
		Args:    cobra.ExactArgs(2),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			add := db.AddRemoteWithKey
			if encrypt {
				add = db.AddEncryptedRemote
			}
			key, err := a.readKey(ctx, key)
			if err == nil {
				err = add(ctx, args[0], args[1], endpoint, key)
			}
			if err != nil {
				return err
			}
			if encrypt {
				a.tell("Only invited laptops can read it. Once you have synced, invite yourself too, and keep that file away from this laptop.")
			}
			return a.report(map[string]any{"remote": args[0]}, "added remote %s", args[0])
		}),
	}
	cmd.Flags().StringVar(&endpoint, "endpoint", "", "the `URL` of an S3 host other than AWS, or several with commas between")
	cmd.Flags().BoolVar(&encrypt, "encrypt", false, "encrypt this empty host and every later one, so that only invited laptops can read them")
	addKeyFlags(cmd, &key)
	return cmd
}

func (a *app) remoteSetCommand() *cobra.Command {
	var endpoint string
	var key tabletrail.Key
	var forget bool
	cmd := &cobra.Command{
		Use:   "set NAME [URL]",
		Short: "Change a host's address, or your key to it",
		Long: "Change a host's address, or your key to it. Nothing changes unless the host takes the key, and holds this survey.\n" +
			"The key is kept in your own settings folder, and wins over any in the environment.",
		Example: "  tabletrail remote set origin s3://archive/rivers\n  tabletrail remote set origin --key-id AKIAEXAMPLE --secret - < new.secret",
		Args:    cobra.RangeArgs(1, 2),
	}
	cmd.RunE = a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) (err error) {
		var change tabletrail.RemoteChange
		if len(args) > 1 {
			change.URL = &args[1]
		}
		if cmd.Flags().Changed("endpoint") {
			change.Endpoint = &endpoint
		}
		if forget || key != (tabletrail.Key{}) {
			change.Key = &key
		}
		if change == (tabletrail.RemoteChange{}) {
			return usageError{errors.New("give a new address or a key")}
		}
		if key, err = a.readKey(ctx, key); err != nil {
			return err
		}
		if err := db.ChangeRemote(ctx, args[0], change); err != nil {
			return err
		}
		return a.report(map[string]any{"remote": args[0]}, "changed remote %s", args[0])
	})
	cmd.Flags().StringVar(&endpoint, "endpoint", "", "the `URL` of an S3 host other than AWS, or several with commas between")
	addKeyFlags(cmd, &key)
	cmd.Flags().BoolVar(&forget, "forget-key", false, "remove the key from this computer, and use the environment's")
	cmd.MarkFlagsMutuallyExclusive("forget-key", "secret")
	return cmd
}

func (a *app) remoteRemoveCommand() *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use:     "remove NAME [--force]",
		Short:   "Forget a host, which itself is left as it is",
		Example: "  tabletrail remote remove stick",
		Args:    cobra.ExactArgs(1),
		RunE: a.inDB(func(_ context.Context, db *tabletrail.DB, args []string) error {
			remove := db.RemoveRemote
			if force {
				remove = db.DiscardRemote
			}
			if err := remove(args[0]); err != nil {
				return err
			}
			return a.report(map[string]any{"deleted": args[0]}, "removed remote %s", args[0])
		}),
	}
	cmd.Flags().BoolVar(&force, "force", false, "go on although this laptop has yet to take some of its work home")
	return cmd
}
