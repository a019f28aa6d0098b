package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) remoteRecoverCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "recover [NAME]",
		Short: "Let everyone go on after a host was restored, emptied or damaged",
		Long: `Read all that the host holds, and mend from this laptop what is damaged. If more is missing, give the host a new
identity: each laptop's next sync then puts back what it has, merged with what the host has. The commits that the host
can't give any more are listed. A sound host keeps all that it has.`,
		Example: "  tabletrail remote recover origin && tabletrail sync",
		Args:    cobra.MaximumNArgs(1),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			name := argOr(args, 0, db.UsualRemote())
			recovered, err := db.RecoverRemote(ctx, name)
			if err != nil {
				return err
			}
			if err := a.reportRecovery(name, recovered); err != nil || len(recovered.Unrecovered) == 0 {
				return err
			}
			return late(fmt.Errorf("run this on a laptop of each region that is left, or 'tabletrail regions remake NAME' if it has none: %s", strings.Join(errorTexts(recovered.Unrecovered), "; ")))
		}),
	}
}

func (a *app) reportRecovery(name string, r *tabletrail.Recovery) error {
	out := struct {
		Recovered bool                    `json:"recovered"`
		Repaired  []string                `json:"repaired"`
		Damage    []string                `json:"damage"`
		Rescued   int                     `json:"rescued"`
		Lost      []tabletrail.LostCommit `json:"lost"`
		LogLost   bool                    `json:"log_lost"`
		LostFiles int                     `json:"lost_files"`
	}{r.Renewed, errorTexts(r.Repaired), errorTexts(r.Damage), r.Rescued, r.Lost, r.LogLost, r.LostFiles}
	var lines []string
	for _, text := range out.Repaired {
		lines = append(lines, "repaired: "+text)
	}
	for _, text := range out.Damage {
		lines = append(lines, "damage: "+text)
	}
	for _, c := range r.Lost {
		lines = append(lines, lostLine(c))
	}
	if r.LostFiles > 0 {
		lines = append(lines, fmt.Sprintf("lost: %s of FILE cells. Each comes back with the next sync of a laptop that has it, and 'tabletrail files list' shows the rest", plural(r.LostFiles, "file")))
	}
	if r.LogLost {
		lines = append(lines, logLostLine)
	}
	return a.report(out, "%s", strings.Join(append(lines, recoveryAdvice(name, r)...), "\n"))
}

const logLostLine = "lost: part of the log, and any small sync that was only in that part and is on no laptop. " +
	"Work that can't be shown to have been saved waits until a curator names it in a review"

func errorTexts(errs []error) []string {
	texts := make([]string, len(errs))
	for i, err := range errs {
		texts[i] = explain(err)
	}
	return texts
}

func lostLine(c tabletrail.LostCommit) string {
	where := fmt.Sprintf("lost: commit %s, saved on %s in record %d", c.Hash.Short(), strings.Join(c.Refs, " or "), c.Record)
	if c.Record == 0 || len(c.Refs) == 0 {
		where = "lost: commit " + c.Hash.Short()
	}
	if c.Gone {
		return where + ", and any earlier ones of the same sync: the host no longer has them"
	}
	subject, _, _ := strings.Cut(c.Message, "\n")
	return fmt.Sprintf("%s, by %s on %s (%s): it builds on what is gone", where, c.Author, c.Time.Format(time.DateTime), subject)
}

func recoveryAdvice(name string, r *tabletrail.Recovery) (lines []string) {
	if r.Rescued > 0 {
		lines = append(lines, fmt.Sprintf("rescued %s, which this laptop's next sync puts back", plural(r.Rescued, "commit")))
	}
	if r.RescuedFiles > 0 {
		lines = append(lines, fmt.Sprintf("rescued %s of FILE cells, which this laptop's next sync sends", plural(r.RescuedFiles, "file")))
	}
	switch {
	case r.Closed != nil:
		lines = append(lines, r.Closed.Error(), "To make it the home, a curator runs 'tabletrail remote home "+name+" --force'")
	case r.Renewed:
		lines = append(lines, name+" has a new identity. Run sync here and on each laptop, to put back what it lost")
	case len(r.Repaired) > 0:
		lines = append(lines, name+" is whole again: sync works as usual")
	case len(r.Damage) > 0:
		lines = append(lines, name+" goes on without that work: sync works as usual")
	default:
		lines = append(lines, name+" needs no recovery: sync works as usual")
	}
	if len(r.Lost) > 0 {
		lines = append(lines, "A lost commit comes back with the next sync of any laptop that has it. Run this again afterwards, to rescue those that build on it")
	}
	return lines
}
