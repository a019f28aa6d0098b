package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/open"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

const defaultRemote = "origin"

// newRemote checks a remote's address, and makes a folder's path absolute.
func newRemote(ctx context.Context, url, endpoint string) (stored repo.Remote, err error) {
	if strings.Contains(endpoint, "@") {
		return stored, usageError{fmt.Errorf("an endpoint is stored with the database, so it can't hold a password: use the AWS variables")}
	}
	if open.IsFolder(url) {
		url, err = filepath.Abs(url)
	} else {
		_, err = open.Open(ctx, url, open.Options{Endpoint: endpoint})
	}
	return repo.Remote{URL: url, Endpoint: endpoint}, err
}

// connect opens a remote by name. Traffic is counted in stats, unless it is nil.
func (a *app) connect(ctx context.Context, r *repo.Repo, name string, stats *bucket.Stats) (*remote.Host, error) {
	notes, err := r.Notes()
	if err != nil {
		return nil, err
	}
	stored, ok := notes.Remotes[name]
	if !ok {
		return nil, fmt.Errorf("there is no remote %s: add it with 'tabletrail remote add %s URL'", name, name)
	}
	b, err := open.Open(ctx, stored.URL, open.Options{Endpoint: stored.Endpoint, Stats: stats, Existing: !stored.Branches.IsZero()})
	if err != nil {
		return nil, err
	}
	var options remote.Options
	if began := time.Now(); os.Getenv("TABLETRAIL_TRACE") != "" {
		options.Trace = func(format string, args ...any) {
			a.tell("trace %7.3f %s", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
		}
	}
	return remote.New(r, name, b, options)
}

// argOr returns argument i, or a default if there are fewer.
func argOr(args []string, i int, otherwise string) string {
	if i < len(args) {
		return args[i]
	}
	return otherwise
}
