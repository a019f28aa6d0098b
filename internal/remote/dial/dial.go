// Package dial joins the remotes that a database has stored to the real buckets that they name.
package dial

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/open"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// Address checks a remote's address without a request, and returns it as it is to be stored: a folder's path is absolute.
func Address(ctx context.Context, url, endpoint string) (stored repo.Remote, err error) {
	switch {
	case url == "":
		err = errors.New("the remote's address is empty")
	case strings.Contains(endpoint, "@"):
		err = errors.New("an endpoint is stored with the database, so it can't hold a password: use the AWS variables")
	case open.IsFolder(url):
		url, err = folder(url)
	default:
		_, err = open.Open(ctx, url, open.Options{Endpoint: endpoint})
	}
	return repo.Remote{URL: url, Endpoint: endpoint}, err
}

func folder(path string) (string, error) {
	if _, err := os.Stat(repo.StoreDir(path)); err == nil {
		return "", fmt.Errorf("%s is a laptop's copy, not a host: give the shared address, which 'tabletrail remote' shows in that folder", path)
	}
	return filepath.Abs(path)
}

// Host opens a remote by name. Traffic is counted in stats, unless it is nil. With TABLETRAIL_TRACE set, each step of
// the protocol is told on standard error.
func Host(ctx context.Context, r *repo.Repo, name string, stats *bucket.Stats) (*remote.Host, error) {
	notes, err := r.Notes()
	if err != nil {
		return nil, err
	}
	stored, ok := notes.Remotes[name]
	if others := slices.Sorted(maps.Keys(notes.Remotes)); !ok && len(others) > 0 {
		return nil, fmt.Errorf("there is no remote %s: this copy has %s", name, strings.Join(others, ", "))
	} else if !ok {
		return nil, fmt.Errorf("there is no remote %s: add it with 'tabletrail remote add %s URL'", name, name)
	}
	b, err := open.Open(ctx, stored.URL, open.Options{Endpoint: stored.Endpoint, Stats: stats, Existing: !stored.Branches.IsZero()})
	if err != nil {
		return nil, err
	}
	var options remote.Options
	if began := time.Now(); os.Getenv("TABLETRAIL_TRACE") != "" {
		options.Trace = func(format string, args ...any) {
			line := fmt.Sprintf("%q", fmt.Sprintf(format, args...)) // a host's words must not drive the terminal
			fmt.Fprintf(os.Stderr, "trace %7.3f %s\n", time.Since(began).Seconds(), line[1:len(line)-1])
		}
	}
	return remote.New(r, name, b, options)
}
