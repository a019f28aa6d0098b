package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tabletrail"

	"github.com/spf13/cobra"
)

// tryInvitationFor is how long invite waits to hear whether the key works.
const tryInvitationFor = 5 * time.Second

func (a *app) inviteCommand() *cobra.Command {
	var o tabletrail.InviteOptions
	var list, bucketRegion string
	cmd := &cobra.Command{
		Use:   `invite FILE --name "NAME <MAIL>" | invite --list STAFF DIR`,
		Short: "Write the one file that a person needs to join",
		Long: `Write a small file with the survey's address, a person's name and their key to the bucket, and list them among the
members. They choose it in the page, or give it to join. The file is a secret, and admits one laptop.
A new survey's first invitation has names proved from then on.

With --list, write one into DIR for each row of a spreadsheet. Its columns are name and email, and key_id and secret
if each person has a bucket key of their own. In a survey with regions, --region or a column region gives a person only that one.`,
		Example: `  tabletrail invite ../ana.invitation --name "Ana Silva <ana@example.org>" --key-id AKIAEXAMPLE --secret - < ana.secret
  tabletrail invite --list staff.xlsx ../invitations`,
		Args: cobra.ExactArgs(1),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) (err error) {
			if o.Key, err = a.readKey(ctx, o.Key); err != nil {
				return err
			}
			if o, err = withRegion(db, o, bucketRegion); err != nil {
				return err
			}
			if list != "" {
				return a.inviteStaff(ctx, db, list, args[0], o)
			}
			return a.invite(ctx, db, args[0], o)
		}),
	}
	cmd.Flags().StringVar(&o.Person, "name", "", "the `person`, as in \"Ana Silva <ana@example.org>\"")
	cmd.Flags().StringVar(&list, "list", "", "invite everybody in this `spreadsheet`")
	addKeyFlags(cmd, &o.Key)
	cmd.Flags().Lookup("region").Usage = "the only `region` of the survey that the person gets; in a survey without any, the bucket's region on S3"
	cmd.Flags().StringVar(&bucketRegion, "bucket-region", "", "the bucket's `region` on S3")
	cmd.Flags().BoolVar(&o.NoKey, "no-key", false, "leave the key out, for a person who has their own")
	cmd.Flags().BoolVar(&o.EnvironmentKey, "env-key", false, "hand on the bucket key in this terminal's environment")
	cmd.Flags().StringVar(&o.Remote, "remote", "", "the `remote` to join, in place of the survey's home")
	cmd.Flags().StringVar(&o.URL, "url", "", "the survey's `address`, if the person reaches it by another")
	cmd.Flags().StringVar(&o.Endpoint, "endpoint", "", "the host's `URL`, if the person reaches it by another")
	cmd.MarkFlagsOneRequired("name", "list")
	cmd.MarkFlagsMutuallyExclusive("name", "list")
	cmd.MarkFlagsMutuallyExclusive("no-key", "secret", "env-key")
	return cmd
}

// withRegion reads --region as the survey's if that has regions, and otherwise as the bucket's.
func withRegion(db *tabletrail.DB, o tabletrail.InviteOptions, bucketRegion string) (tabletrail.InviteOptions, error) {
	state, err := db.State()
	if err != nil {
		return o, err
	}
	hasRegions, err := state.HasRegions()
	if hasRegions || bucketRegion != "" {
		o.Region = o.Key.Region
		o.Key.Region = bucketRegion
	}
	return o, err
}

func (a *app) invite(ctx context.Context, db *tabletrail.DB, path string, o tabletrail.InviteOptions) error {
	made, err := a.writeInvitations(ctx, db, []tabletrail.InviteOptions{o}, func(tabletrail.Invitation) (string, error) { return path, nil })
	if err != nil {
		return err
	}
	inv := made[0]
	a.warnOfSecret(ctx, db, path, inv)
	result := map[string]any{"file": path, "name": inv.Name, "email": inv.Email, "url": inv.URL, "has_key": inv.Key.Secret != ""}
	result["shared"] = a.shareMembers(ctx, db)
	return a.report(result, "wrote %s, which invites %s to %s", path, inv.Name, inv.URL)
}

func (a *app) inviteStaff(ctx context.Context, db *tabletrail.DB, list, dir string, o tabletrail.InviteOptions) error {
	f, err := os.Open(list)
	if err != nil {
		return err
	}
	defer f.Close()
	people, err := db.ReadStaff(ctx, list, f, o)
	if err != nil {
		return err
	}
	var written []map[string]string
	made, err := a.writeInvitations(ctx, db, people, func(inv tabletrail.Invitation) (string, error) {
		path := filepath.Join(dir, inv.FileName())
		written = append(written, map[string]string{"file": path, "name": inv.Name, "email": inv.Email})
		return path, os.MkdirAll(dir, 0o700)
	})
	if err != nil {
		return err
	}
	a.warnOfSecret(ctx, db, dir, made[0])
	result := map[string]any{"folder": dir, "invitations": written, "shared": a.shareMembers(ctx, db)}
	return a.report(result, "wrote %s to %s, each named for its person's address", plural(len(made), "invitation"), dir)
}

// writeInvitations invites some people, and says so if that has had names proved.
func (a *app) writeInvitations(ctx context.Context, db *tabletrail.DB, people []tabletrail.InviteOptions, pathOf func(tabletrail.Invitation) (string, error)) (made []tabletrail.Invitation, err error) {
	proved := namesAreProved(db)
	var ends []func(keep bool) error
	err = db.InviteAll(ctx, people, func(inv tabletrail.Invitation) error {
		made = append(made, inv)
		path, err := pathOf(inv)
		if err != nil {
			return err
		}
		end, err := inv.SaveAside(path)
		if err == nil {
			ends = append(ends, end)
		}
		return err
	})
	listed := err == nil
	for _, end := range ends {
		err = cmp.Or(err, end(listed))
	}
	if errors.Is(err, tabletrail.ErrNoKey) {
		return nil, fmt.Errorf("%w. Give the person's with --key-id and --secret, or say --no-key. --env-key hands on the one in this terminal's environment", err)
	}
	if err == nil && !proved && namesAreProved(db) {
		a.tellNamesProved(ctx, db)
	}
	return made, err
}

// warnOfSecret says how to treat what was written at a path, and tries one of its invitations.
func (a *app) warnOfSecret(ctx context.Context, db *tabletrail.DB, path string, inv tabletrail.Invitation) {
	if inv.Key.Secret != "" {
		a.tell("%s is a secret: whoever has it can read and change the survey. Send it privately, and then delete it.", path)
	} else {
		a.tell("%s holds no bucket key, but keep it as a secret all the same: the first to use it takes that person's name.", path)
	}
	if isWithin(db.Dir(), path) {
		a.tell("It is in the survey's folder: move it before anyone is given a copy of that.")
	}
	trying, cancel := context.WithTimeout(ctx, tryInvitationFor)
	defer cancel()
	if err := inv.Try(trying); err != nil { // a new key may take a while, and the person's network may be another
		a.tell("Check it before you send it, since it doesn't work from here: %s", explain(err))
	}
}

func isWithin(dir, path string) bool {
	dir, _ = filepath.Abs(dir)
	path, _ = filepath.Abs(path)
	below, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(below)
}

func addKeyFlags(cmd *cobra.Command, key *tabletrail.Key) {
	cmd.Flags().StringVar(&key.ID, "key-id", "", "the key's `ID` on S3, or the account on Azure")
	cmd.Flags().StringVar(&key.Secret, "secret", "", "the key's `secret`, Azure's SAS token or Google's key file; - reads it from standard input")
	cmd.Flags().StringVar(&key.Region, "region", "", "the bucket's `region` on S3")
}

// readKey completes a key whose secret is to come from standard input.
func (a *app) readKey(ctx context.Context, key tabletrail.Key) (tabletrail.Key, error) {
	if key.Secret != "-" {
		return key, nil
	}
	text, err := io.ReadAll(io.LimitReader(a.input(ctx), tabletrail.MaxInvitation))
	key.Secret = strings.TrimSpace(strings.TrimPrefix(string(text), "\uFEFF"))
	if err == nil && key.Secret == "" {
		err = errors.New("there is no secret on standard input")
	}
	return key, err
}
