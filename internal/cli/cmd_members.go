package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"tabletrail"

	"github.com/spf13/cobra"
)

// shareMembersFor is how long a change to the members waits to land, before it is left to the next sync.
const shareMembersFor = time.Minute

func (a *app) membersCommand() *cobra.Command {
	var quiet uint
	cmd := &cobra.Command{
		Use:   "members [--quiet DAYS]",
		Short: "Show who was invited and when their work last arrived, or revoke and admit",
		Long: `Show everybody who was invited, is a curator or has sent work: when their work last arrived, their program's
version, and how many of their rows wait. It needs no network, and is as of the last sync. The table trail_members has the same.`,
		Example: "  tabletrail members\n  tabletrail members --quiet 14\n  tabletrail members revoke ana@example.org",
		Args:    cobra.NoArgs,
		RunE: a.viewing(func(ctx context.Context, state *tabletrail.State, _ []string) error {
			all, err := state.Members(ctx)
			if err != nil {
				return err
			}
			if quiet > 0 {
				all = slices.DeleteFunc(all, func(m tabletrail.Member) bool {
					return m.State == tabletrail.MemberRevoked || m.LastSync != nil && daysSince(*m.LastSync) < int(quiet)
				})
			}
			if a.json {
				return a.report(map[string]any{"members": all}, "")
			}
			return a.page().members(all)
		}),
	}
	cmd.Flags().UintVar(&quiet, "quiet", 0, "only those from whom no work has arrived for this many `days`")
	cmd.AddCommand(a.revokeCommand(), a.admitCommand(), a.laptopKeyCommand(), a.settleCommand(), a.vouchCommand(), a.reclaimCommand())
	return cmd
}

func daysSince(t time.Time) int { return int(time.Since(t).Hours() / 24) }

func (p page) members(all []tabletrail.Member) error {
	lines := [][]string{{"name", "email", "role", "state", "last sync", "version", "held rows"}}
	for _, m := range all {
		lines = append(lines, []string{m.Name, m.Email, roleText(m), string(m.State), lastSyncText(m), m.Version, strconv.Itoa(m.HeldRows)})
	}
	if slices.ContainsFunc(all, func(m tabletrail.Member) bool { return len(m.Regions) > 0 }) {
		lines[0] = append(lines[0], "regions")
		for i, m := range all {
			lines[i+1] = append(lines[i+1], strings.Join(m.Regions, ", "))
		}
	}
	p.columns(lines)
	for _, m := range all {
		for _, laptop := range m.Laptops {
			if laptop.State == "asks" && m.HeldRows > 0 {
				p.line("the laptop %s has sent work as %s, and is not admitted", laptop.Key, oneLine(m.Email))
			}
		}
	}
	return p.Flush()
}

func roleText(m tabletrail.Member) string {
	if m.Role != "curator" && len(m.Curates) > 0 {
		return "curator of " + strings.Join(m.Curates, ", ")
	}
	return m.Role
}

func lastSyncText(m tabletrail.Member) string {
	switch {
	case m.LastSync == nil:
		return "never"
	case daysSince(*m.LastSync) < 1:
		return m.LastSync.Local().Format("2006-01-02 15:04")
	default:
		return fmt.Sprintf("%s, %s ago", m.LastSync.Local().Format("2006-01-02 15:04"), plural(daysSince(*m.LastSync), "day"))
	}
}

func (a *app) revokeCommand() *cobra.Command {
	var key, list string
	cmd := &cobra.Command{
		Use:   "revoke MAIL [--key KEY] | revoke --list FILE",
		Short: "Shut out a person, one laptop, or a list of people",
		Long: `Revoke all of a person's laptops and invitations, or with --key one laptop under every name that it has. Whatever
arrives from those from now on waits for a curator. Unless the host is encrypted, they can still read it until their
key to the bucket is withdrawn. --list revokes everybody in a file that has a column email, or an address on each line.`,
		Example: `  tabletrail members revoke ana@example.org
  tabletrail members revoke ana@example.org --key 3f9a61c07be2d418
  tabletrail members revoke --list leavers.csv`,
		Args: cobra.MaximumNArgs(1),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			if (list != "") == (len(args) == 1) || list != "" && key != "" {
				return usageError{errors.New("give one address, or only --list")}
			}
			if list != "" {
				return a.revokeList(ctx, db, list)
			}
			revoked, err := db.Revoke(ctx, args[0], key)
			if err != nil {
				return err
			}
			result := map[string]any{"email": args[0], "keys": revoked, "shared": a.shareMembers(ctx, db)}
			if key != "" {
				return a.report(result, "revoked the laptop %s of %s", key, args[0])
			}
			return a.report(result, "revoked %s", args[0])
		}),
	}
	cmd.Flags().StringVar(&key, "key", "", "the start of one laptop's `key`")
	cmd.Flags().StringVar(&list, "list", "", "revoke everybody in this `file`")
	return cmd
}

func (a *app) revokeList(ctx context.Context, db *tabletrail.DB, list string) error {
	f, err := os.Open(list)
	if err != nil {
		return err
	}
	defer f.Close()
	people, err := db.ReadAddresses(ctx, list, f)
	if err != nil {
		return err
	}
	revoked, err := db.RevokeAll(ctx, people)
	if err != nil {
		return err
	}
	result := map[string]any{"emails": people, "keys": revoked, "shared": a.shareMembers(ctx, db)}
	return a.report(result, "revoked everybody in %s", list)
}

func (a *app) admitCommand() *cobra.Command {
	var key string
	var all bool
	cmd := &cobra.Command{
		Use:   "admit MAIL [--key KEY] | admit --all",
		Short: "Let in a laptop that came without an invitation, or was revoked",
		Long: `Admit the laptop that has sent work under an address, or that was revoked. Its work lands with its next sync, or
with a review. --key chooses among several, and a curator's laptop always needs it: 'members key' on that laptop shows it.
--all admits everybody who is not listed, is no curator, and has sent work from just one laptop.`,
		Example: "  tabletrail members admit ben@example.org\n  tabletrail members admit dev@example.org --key 3f9a61c07be2d418",
		Args:    cobra.MaximumNArgs(1),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			if all == (len(args) == 1) {
				return usageError{errors.New("give one address, or --all")}
			}
			if all {
				admitted, err := db.AdmitAll(ctx)
				if err != nil {
					return err
				}
				return a.report(map[string]any{"admitted": admitted, "shared": a.shareMembers(ctx, db)}, "admitted %s", strings.Join(admitted, ", "))
			}
			admitted, err := db.Admit(ctx, args[0], key)
			if err != nil {
				return err
			}
			result := map[string]any{"admitted": args, "key": admitted, "shared": a.shareMembers(ctx, db)}
			return a.report(result, "admitted the laptop %s of %s", admitted, args[0])
		}),
	}
	cmd.Flags().StringVar(&key, "key", "", "the start of the laptop's `key`, or all of it if the laptop has sent nothing")
	cmd.Flags().BoolVar(&all, "all", false, "admit everybody whose laptop is beyond doubt")
	cmd.MarkFlagsMutuallyExclusive("key", "all")
	return cmd
}

func (a *app) laptopKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "key",
		Short:   "Show the public key of this laptop, for a curator to compare",
		Example: "  tabletrail members key",
		Args:    cobra.NoArgs,
		RunE: a.inDB(func(_ context.Context, db *tabletrail.DB, _ []string) error {
			key, err := db.LaptopKey()
			if err != nil {
				return err
			}
			return a.report(map[string]string{"key": key}, "%s", key)
		}),
	}
}

func (a *app) settleCommand() *cobra.Command {
	var keep, here bool
	cmd := &cobra.Command{
		Use:   "settle [--keep | --here]",
		Short: "End the warnings about what should not have landed",
		Long: `As a curator, end this laptop's warnings on every laptop, and put back the rules and members that they tell of.
Rows of other tables stay as they are: revert those first. Anybody may end the warnings on their own laptop with --here,
once a curator has told them by another way that all is well.`,
		Example: "  tabletrail members settle\n  tabletrail members settle --here",
		Args:    cobra.NoArgs,
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, _ []string) error {
			if here {
				if err := db.BelieveMain(); err != nil {
					return err
				}
				return a.report(map[string]bool{"shared": false}, "this laptop now takes the rules and the members as they are")
			}
			if err := db.SettleWarnings(ctx, keep); err != nil {
				return err
			}
			return a.report(map[string]bool{"shared": a.shareMembers(ctx, db)}, "settled the warnings")
		}),
	}
	cmd.Flags().BoolVar(&keep, "keep", false, "leave the rules and the members as they are now")
	cmd.Flags().BoolVar(&here, "here", false, "only end the warnings on this laptop")
	cmd.MarkFlagsMutuallyExclusive("keep", "here")
	return cmd
}

// shareMembers lands a change to the members if it can, and otherwise says what is left to do.
func (a *app) shareMembers(ctx context.Context, db *tabletrail.DB) bool {
	ctx, cancel := context.WithTimeout(ctx, shareMembersFor)
	defer cancel()
	shared, err := db.ShareMembers(ctx)
	switch {
	case errors.Is(err, tabletrail.ErrRegionsUntold):
		a.tell("Run 'tabletrail exchange', since %s", explain(err))
	case err != nil:
		a.tell("That counts only once you have synced, which failed just now: %s", explain(err))
	case !shared:
		a.tell("That is committed here, and counts only once it has landed: run 'tabletrail sync'.")
	}
	return shared
}

func namesAreProved(db *tabletrail.DB) bool {
	state, err := db.State()
	if err != nil {
		return false
	}
	proved, _ := state.NamesProved() // it only chooses a note
	return proved
}

// tellNamesProved says whom a curator must admit, now that names are proved.
func (a *app) tellNamesProved(ctx context.Context, db *tabletrail.DB) {
	a.tell("Names are now proved: work waits unless it comes from an admitted laptop of its author's.")
	state, err := db.State()
	if err != nil {
		return
	}
	all, _ := state.Members(ctx) // the command members tells of a failure
	var outside []string
	for _, m := range all {
		switch {
		case m.Role == "curator":
			a.tellCuratorsLaptops(m)
		case m.State == tabletrail.MemberUnlisted:
			outside = append(outside, oneLine(m.Email))
		}
	}
	if len(outside) > 0 {
		a.tell("Not admitted yet, so their work will wait: %s. See 'tabletrail members admit'.", some(outside))
	}
	a.tell("Invite yourself too, and keep that file away from this laptop: it is the quickest way back if the laptop is lost.")
	if !slices.ContainsFunc(all, func(m tabletrail.Member) bool { return m.Role == "curator" }) {
		a.tell("No curators are named, so every member may invite, revoke and review: see 'tabletrail rule curators'.")
	}
}

func (a *app) tellCuratorsLaptops(m tabletrail.Member) {
	if len(m.Laptops) == 0 {
		a.tell("The curator %s has no laptop yet: invite them.", m.Email)
	}
	for _, laptop := range m.Laptops {
		switch laptop.State {
		case "admitted":
			a.tell("The curator %s has the laptop %s.", m.Email, laptop.Key)
		case "asks":
			a.tell("If %[1]s is a laptop of the curator %[2]s, confirm it: 'tabletrail members admit %[2]s --key %[1]s'.", laptop.Key, m.Email)
		}
	}
}

func (a *app) tellWhatLandedWrongly(db *tabletrail.DB) {
	state, err := db.State()
	if err != nil {
		return
	}
	warnings, _ := state.Warnings() // status tells of a failure
	for _, line := range warningLines(warnings) {
		a.tell("%s", line)
	}
}

// warningLines spells out the first few warnings.
func warningLines(warnings []tabletrail.Warning) (lines []string) {
	const few = 5
	for _, w := range warnings[:min(len(warnings), few)] {
		lines = append(lines, "warning: "+oneLine(w.Text))
	}
	if len(warnings) > few {
		lines = append(lines, fmt.Sprintf("and %d more warnings, which 'tabletrail status --json' lists", len(warnings)-few))
	}
	if len(warnings) > 0 {
		lines = append(lines, "Tell a curator. This is repeated until one has run 'tabletrail members settle'.")
	}
	return lines
}
