package remote

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/remote/format"
)

// A marker that was stored at another time than the record of the home says has been copied. Many copies keep the time,
// so that is a reason to ask, and no proof of a home.

// stamps says when one of the host's files was stored. It is empty if the file is missing.
func (client *Client) stamps(ctx context.Context, name string) (stamps []string, err error) {
	listing, err := client.Bucket.List(ctx, name)
	for _, f := range listing.Files {
		stamps = append(stamps, strconv.FormatInt(f.Modified.UnixMilli(), 16))
	}
	return stamps, err
}

// hasStamps reports whether the host's marker was stored when a record of the home says.
func (client *Client) hasStamps(ctx context.Context, home format.Home) (bool, error) {
	stamps, err := client.stamps(ctx, home.MarkerName())
	return len(stamps) > 0 && len(home.Stamps) > 0 && client.isSameStamp(stamps[0], home.Stamps[0]), err
}

func (client *Client) isFolder() bool {
	return client.Options.Address != "" && bucketIn(client.Options.Address) == ""
}

// RequireOriginal refuses a home in a folder whose files have been copied, until somebody has recovered it. A backup drive
// gets the home's path just by being plugged in.
func (client *Client) RequireOriginal(ctx context.Context) error {
	v := client.Current()
	if !client.isFolder() || !client.AtHome() || !v.isUpgraded() || len(v.Home.Stamps) == 0 || client.mayWriteToClosed() {
		return nil
	}
	stamps, err := client.askOfMarker(ctx, v.Home)
	if len(stamps) == 0 || client.isSameStamp(stamps[0], v.Home.Stamps[0]) {
		return err
	}
	restored := fmt.Errorf("%s takes no work yet, since its files are copies of the home's, and may lack the newest. If a backup has got the home's path, put the home back", client.Name)
	return remedy.RecoverRewound.About(client.Name, restored, ". If it was restored from a backup, recover it from one laptop")
}

// AdmitFiles is for a push that moved nothing, and so asked no gate. It finds the host's role, and refuses a copy.
func (client *Client) AdmitFiles(ctx context.Context) error {
	if err := client.learnRole(ctx, false); err != nil {
		return err
	}
	return client.RequireOriginal(ctx)
}

// ReadOriginal is RequireOriginal for a client that has not read the manifest yet. It asks nothing of a bucket.
func (client *Client) ReadOriginal(ctx context.Context) error {
	if !client.isFolder() {
		return nil
	}
	if _, err := client.ReadManifest(ctx); err != nil {
		return err
	}
	return client.AdmitFiles(ctx)
}

const (
	// coarsestStamp is how far a drive may round a file's time.
	coarsestStamp = 2 * time.Second
	// exFATStep is how far that rounds one, perhaps only once the drive is taken out.
	exFATStep = 10 * time.Millisecond
	// zoneStep divides the difference between any two time zones. FAT keeps local times, which each machine reads in its own.
	zoneStep     = 15 * time.Minute
	farthestZone = 26 * time.Hour
)

func (client *Client) isSameStamp(one, other string) bool {
	if one == other || bucketIn(client.Options.Address) != "" {
		return one == other
	}
	first, second := timeIn(one), timeIn(other)
	apart := first.Sub(second)
	if apart.Abs() <= farthestZone {
		apart -= apart.Round(zoneStep)
	}
	isRounded := first.Nanosecond() == 0 || second.Nanosecond() == 0
	return apart.Abs() <= exFATStep || isRounded && apart.Abs() <= coarsestStamp
}

// timeIn reads a stamp. Up to format 5, a folder's has the file's number, and then its time in seconds.
func timeIn(stamp string) time.Time {
	if _, digits, isOld := strings.Cut(stamp, "-"); isOld {
		seconds, _ := strconv.ParseInt(digits, 16, 64) // a bad one is no file's time
		return time.Unix(seconds, 0)
	}
	milliseconds, _ := strconv.ParseInt(stamp, 16, 64)
	return time.UnixMilli(milliseconds)
}
