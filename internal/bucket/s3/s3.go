// Package s3 is the back end for Amazon S3 and hosts that speak its API. The AWS
// SDK finds the settings and credentials and signs; package rest sends.
package s3

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/rest"
)

// A Bucket is a remote on an S3 host.
type Bucket struct {
	*rest.Client
	dialect *dialect
	seen    sync.Map // when a file that may be swapped was last known to exist, by name
}

// Open reads the usual AWS variables and files, and sends no request. The place's
// endpoint wins over one in the environment, which wins over the profile's.
func Open(ctx context.Context, p rest.Place) (*Bucket, error) {
	s, err := loadSettings(ctx, &p)
	if err != nil {
		return nil, err
	}
	return newBucket(p, s), nil
}

// OpenWithKey opens the remote at the place's endpoint with the given key. It
// reads no variable or file, so no setting of the user's can redirect it.
func OpenWithKey(p rest.Place, region, id, secret string) (*Bucket, error) {
	addresses, err := rest.ParseEndpoints(p.Endpoint)
	if err != nil {
		return nil, err
	}
	return newBucket(p, settings{region: region, addresses: addresses, credentials: credentials.NewStaticCredentialsProvider(id, secret, "")}), nil
}

func newBucket(p rest.Place, s settings) *Bucket {
	d := newDialect(p.Bucket, s)
	return &Bucket{Client: rest.New(d, p, s.addresses), dialect: d}
}

// spelling is what is known of how a host wants the ETag in If-Match. The
// standard quotes it, and Ceph refuses a true condition unless it is bare.
type spelling struct{ quoted, bare atomic.Bool }

// noteHost trusts the standard spelling on hosts known to take it.
func (s *spelling) noteHost(h http.Header) {
	server := strings.ToLower(h.Get("Server"))
	for _, known := range [...]string{"amazons3", "minio", "cloudflare", "tabletrail"} {
		if strings.HasPrefix(server, known) {
			s.quoted.Store(true)
		}
	}
}

// Get implements bucket.Bucket.
func (b *Bucket) Get(ctx context.Context, name string, opt bucket.GetOptions) (bucket.Object, error) {
	obj, err := b.Client.Get(ctx, name, opt)
	if errors.Is(err, bucket.ErrNotFound) {
		b.seen.Delete(name)
	} else if obj.Version != "" && !strings.Contains(name, "/") { // the manifest, and not every pack
		b.seen.Store(name, time.Now().Round(0))
	}
	return obj, err
}

// Swap implements bucket.Bucket. Older MinIO takes If-Match on a missing file for
// true, which would put a manifest into a remote that was wiped. So unless this
// client has just seen the file, as it has in a sync, it looks first.
func (b *Bucket) Swap(ctx context.Context, name string, expect bucket.Version, data []byte) (bucket.Version, error) {
	seen, _ := b.seen.Load(name)
	if when, _ := seen.(time.Time); expect != "" && !b.dialect.amazon && time.Since(when) > time.Minute {
		switch _, err := b.Get(ctx, name, bucket.GetOptions{Length: 1}); {
		case errors.Is(err, bucket.ErrNotFound):
			return "", fmt.Errorf("swap %s: %w (it is gone)", name, bucket.ErrConflict)
		case bucket.NotApplied(err):
			return "", err
		case err != nil:
			return "", fmt.Errorf("swap %s: %w: %w", name, bucket.ErrNotSent, err)
		}
	}
	v, err := b.swapSpelt(ctx, name, expect, data)
	if err == nil {
		b.seen.Store(name, time.Now().Round(0))
	}
	return v, err
}

// swapSpelt finds the host's spelling. Until a host has taken a quoted ETag, a
// refusal is checked: if the file still has the expected version, the bare one is
// tried. It is never tried on a changed file: a host might ignore it as malformed.
func (b *Bucket) swapSpelt(ctx context.Context, name string, expect bucket.Version, data []byte) (bucket.Version, error) {
	known := &b.dialect.spelling
	bare := bucket.Version(strings.Trim(string(expect), `"`))
	if bare == expect || bare == "" {
		return b.Client.Swap(ctx, name, expect, data)
	}
	if known.bare.Load() {
		return b.Client.Swap(ctx, name, bare, data)
	}
	v, refusal := b.Client.Swap(ctx, name, expect, data)
	if refusal == nil {
		known.quoted.Store(true)
	}
	if !errors.Is(refusal, bucket.ErrConflict) || known.quoted.Load() {
		return v, refusal
	}
	if now, err := b.Get(ctx, name, bucket.GetOptions{Length: 1}); err != nil || now.Version != expect || known.quoted.Load() {
		return "", refusal
	}
	v, err := b.Client.Swap(ctx, name, bare, data)
	if err == nil {
		known.bare.Store(true)
	} else if errors.Is(err, bucket.ErrDenied) { // the host takes no bare ETags
		known.quoted.Store(true)
		return "", refusal
	}
	return v, err
}
