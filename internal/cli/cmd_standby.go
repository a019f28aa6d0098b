package cli

import (
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) remoteStandbyCommand() *cobra.Command {
	var o tabletrail.StandbyOptions
	var none bool
	var regionKeys string
	cmd := &cobra.Command{
		Use:   "standby URL | --none",
		Short: "Name a second host, so that the survey outlives its home",
		Long: `Name the survey's standby: an empty bucket at another provider, or a folder. This copies the home there.
Every laptop learns of it with its next sync, and from then on puts its work on both hosts. While the home is down, syncs
turn to the standby by themselves. If the home is gone for good, 'remote home standby --force' makes the standby the home.

A key is sealed for the admitted laptops. Without one, each laptop uses its own.
On a full copy this covers all regions. Give each a key for its own part with --region-keys, in a CSV file whose columns are
region, key_id and secret, or let them share the one key.
Run it again to change the key, to fill a standby that was emptied, or to name another. Once the rules name curators, only they may.`,
		Example: "  tabletrail remote standby gs://rivers-spare/rivers --secret - < spare-key.json\n  tabletrail remote standby --none",
		Args:    cobra.MaximumNArgs(1),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) (err error) {
			url := argOr(args, 0, "")
			if err := usageIf(none == (url != "") || none && o.Key != (tabletrail.Key{}), "give either the standby's address, or --none"); err != nil {
				return err
			}
			if o.Key, err = a.readKey(ctx, o.Key); err != nil {
				return err
			}
			if o.RegionKeys, err = readRegionKeys(regionKeys, o.Key.Region); err != nil {
				return err
			}
			notes, err := db.SetStandby(ctx, url, o)
			a.tellAll(notes)
			switch {
			case err != nil:
				return err
			case none:
				return a.report(map[string]any{"standby": nil}, "the survey has no standby")
			}
			return a.report(map[string]any{"standby": url}, "%s is the survey's standby, and has a whole copy. Each laptop learns of it with its next sync", url)
		}),
	}
	cmd.Flags().StringVar(&o.Endpoint, "endpoint", "", "the `URL` of an S3 host other than AWS, or several with commas between")
	cmd.Flags().BoolVar(&none, "none", false, "leave the survey with no standby")
	addKeyFlags(cmd, &o.Key)
	cmd.Flags().StringVar(&regionKeys, "region-keys", "", "a CSV `file` with a key for each region")
	cmd.Flags().BoolVar(&o.RegionsShareKey, "regions-share-key", false, "give the key to regions that have none, whose laptops can then read every region")
	return cmd
}

// readRegionKeys reads the file at a path, which may be empty. Its errors quote nothing of it.
func readRegionKeys(path, bucketRegion string) (map[string]tabletrail.Key, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const mostBytes = 16 << 20
	rows, err := csv.NewReader(io.LimitReader(file, mostBytes)).ReadAll()
	if err != nil || len(rows) == 0 || strings.TrimPrefix(strings.Join(rows[0], ","), "\uFEFF") != "region,key_id,secret" {
		return nil, fmt.Errorf("%s must be a CSV file of up to 16 MB, whose columns are region, key_id and secret", path)
	}
	keys := map[string]tabletrail.Key{}
	for i, row := range rows[1:] {
		if _, repeated := keys[row[0]]; repeated || row[2] == "" {
			return nil, fmt.Errorf("row %d of %s has no secret, or repeats a region", i+2, path)
		}
		keys[row[0]] = tabletrail.Key{ID: row[1], Secret: row[2], Region: bucketRegion}
	}
	return keys, nil
}

// listenForSaved has a sync say where its work is safe. It returns the function that tells of a second copy which came late.
func (a *app) listenForSaved(o *tabletrail.SyncOptions, remote string) (ended func(tabletrail.SyncReport)) {
	copies := 0
	o.Saved = func(report tabletrail.SyncReport) {
		copies = report.Copies
		a.tell("%s", savedLine(report, remote))
	}
	o.OnStandby = func(report tabletrail.SyncReport) { a.tell("%s", onStandbyLine(report)) }
	o.Moved = func(url string) {
		a.tell("the survey's home has moved to its standby, %s, and this laptop has followed", oneLine(url))
	}
	return func(report tabletrail.SyncReport) {
		if copies == 1 && report.Copies == 2 {
			a.tell("the standby has it now, so there are two copies")
		}
	}
}

// copiesClause ends the line that says "saved".
func copiesClause(report tabletrail.SyncReport) string {
	switch report.Copies {
	case 1:
		return ", with one copy. The standby may lack it: " + explain(report.OneCopy)
	case 2:
		return ", with two copies"
	}
	return ""
}

// onStandbyLine never starts with "saved", which is only for the home.
func onStandbyLine(report tabletrail.SyncReport) string {
	const line = "on the standby only: this laptop's work is safe there, and gets into the survey once any laptop reaches the home"
	if report.HomeDown == nil {
		return line
	}
	return line + ". The home has failed: " + explain(report.HomeDown)
}

// standbyLines are those of status.
func standbyLines(s *tabletrail.Standby) (lines []string) {
	switch {
	case s == nil:
		return nil
	case s.SeenAt.IsZero():
		lines = append(lines, fmt.Sprintf("the standby, %s, has not answered this laptop yet", oneLine(s.URL)))
	case s.Behind == 0:
		lines = append(lines, "the standby had all of main when it last answered, on "+s.SeenAt.Local().Format(time.DateTime))
	default:
		lines = append(lines, fmt.Sprintf("the standby's main is %s behind, and was last brought up to date on %s: 'tabletrail gc --remote' does that",
			plural(s.Behind, "commit"), s.CopiedAt.Local().Format(time.DateTime)))
	}
	if s.Trouble != "" {
		lines = append(lines, "the standby may lack some work: "+oneLine(s.Trouble))
	}
	return lines
}
