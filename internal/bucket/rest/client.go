package rest

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tabletrail/internal/bucket"
)

// A Place says where a remote is.
type Place struct {
	Scheme   string // such as "s3"
	Bucket   string
	Prefix   string         // empty, or ending in a slash
	Endpoint string         // for ParseEndpoints; empty for the vendor's own
	Key      Key            // zero for the credentials in the environment
	Stats    *bucket.Stats  // may be nil
	Roots    *x509.CertPool // nil for the system's
}

// A Client is a bucket.Bucket on an HTTP host. It makes one attempt for each call.
type Client struct {
	dialect   Dialect
	label     string // the start of a file's URL, for errors
	prefix    string
	endpoints *endpoints
	// transports have the usual connections, and under true those for requests that are aside.
	transports map[bool]*http.Transport
	stats      *bucket.Stats
	skew       atomic.Int64              // the host's clock minus ours
	answeredAt atomic.Pointer[time.Time] // when the host last answered
}

// New returns a client for the place, at the given addresses. It sends nothing.
func New(d Dialect, p Place, addresses []*url.URL) *Client {
	stats := cmp.Or(p.Stats, new(bucket.Stats))
	return &Client{dialect: d, label: p.Scheme + "://" + p.Bucket + "/", prefix: p.Prefix,
		endpoints: newEndpoints(addresses), transports: newTransports(p.Roots, stats), stats: stats}
}

func (b *Client) write(ctx context.Context, op Op, name string, expect bucket.Version, data []byte) (bucket.Version, error) {
	if err := bucket.CheckWrite(name, data); err != nil {
		return "", err
	}
	c := Call{Op: op, Key: b.prefix + name, Version: expect, Body: data, Once: op == Put}
	a, err := b.do(ctx, c, "")
	if errors.Is(err, errIsThere) { // an earlier attempt has stored it
		return "", nil
	}
	if err != nil {
		return "", err
	}
	v := b.dialect.Version(c, a)
	if v == "" {
		return "", fmt.Errorf("%s %s: %w", op, name, errNotTheHost)
	}
	return v, nil
}

// Put implements bucket.Bucket.
func (b *Client) Put(ctx context.Context, name string, data []byte) error {
	_, err := b.write(ctx, Put, name, "", data)
	return err
}

// Swap implements bucket.Bucket.
func (b *Client) Swap(ctx context.Context, name string, expect bucket.Version, data []byte) (bucket.Version, error) {
	return b.write(ctx, Swap, name, expect, data)
}

// Delete implements bucket.Bucket.
func (b *Client) Delete(ctx context.Context, name string) error {
	if err := bucket.CheckName(name); err != nil {
		return err
	}
	if _, err := b.do(ctx, Call{Op: Delete, Key: b.prefix + name}, ""); !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	return nil
}

// List implements bucket.Bucket.
func (b *Client) List(ctx context.Context, prefix string) (bucket.Listing, error) {
	return bucket.ListPages(func(token string) (bucket.Page, error) { return b.ListPage(ctx, prefix, token) })
}

// ListPage implements bucket.Pager. It leaves out keys that are no valid names,
// such as the folder markers that web consoles make.
func (b *Client) ListPage(ctx context.Context, prefix, token string) (bucket.Page, error) {
	if err := bucket.CheckPrefix(prefix); err != nil {
		return bucket.Page{}, err
	}
	a, err := b.do(ctx, Call{Op: List, Key: b.prefix + prefix, Token: token}, "")
	if errors.Is(err, errNoBucket) && token == "" {
		return bucket.Page{Listing: bucket.Listing{Now: a.Now}}, nil
	} else if err != nil {
		return bucket.Page{}, err
	}
	page, err := b.dialect.Page(a.Body)
	if err != nil {
		return bucket.Page{}, fmt.Errorf("list %s: %w: %w", prefix, errNotTheHost, err)
	}
	ours := page.Files[:0]
	for _, f := range page.Files {
		if name, ok := strings.CutPrefix(f.Name, b.prefix); ok && strings.HasPrefix(name, prefix) && bucket.CheckName(name) == nil {
			f.Name = name
			ours = append(ours, f)
		}
	}
	page.Files = ours
	page.Now = a.Now
	return page, nil
}

// Get implements bucket.Bucket.
func (b *Client) Get(ctx context.Context, name string, opt bucket.GetOptions) (bucket.Object, error) {
	if err := opt.Check(name); err != nil {
		return bucket.Object{}, err
	}
	c := Call{Op: Get, Key: b.prefix + name, Version: opt.IfNot}
	a, err := b.do(ctx, c, rangeHeader(opt))
	obj := bucket.Object{Now: a.Now}
	switch {
	case a.Status == http.StatusRequestedRangeNotSatisfiable && err == nil:
		return b.pastEnd(ctx, name, opt, a)
	case a.Status == http.StatusNotModified && opt.IfNot != "":
		obj.Version = opt.IfNot
		return obj, bucket.ErrNotModified
	case a.Status != http.StatusOK && a.Status != http.StatusPartialContent, a.length < 0, errors.Is(err, bucket.ErrTooLarge):
		return obj, cmp.Or(err, errNotTheHost)
	}
	if obj.Version = b.dialect.Version(c, a); obj.Version == "" {
		return obj, fmt.Errorf("fetch %s: %w", name, errNotTheHost)
	} else if obj.Version == opt.IfNot { // the host ignored the condition
		return obj, bucket.ErrNotModified
	}
	first := int64(0)
	size := a.length
	if a.Status == http.StatusPartialContent {
		first, size = contentRange(a.Header)
	}
	start, end := opt.Clip(size)
	if first < 0 || size < 0 || first > start || first+a.length < end {
		return bucket.Object{}, fmt.Errorf("fetch %s: the host sent another range than was asked for", name)
	}
	got := int64(len(a.Body))
	obj.Size = size
	obj.Modified, _ = http.ParseTime(a.Header.Get("Last-Modified"))
	obj.Data = a.Body[min(start-first, got):min(end-first, got)]
	return obj, err
}

// pastEnd answers a Get whose range the host says is beyond the file. Not every
// host gives the size then, so it may take a look at the first byte.
func (b *Client) pastEnd(ctx context.Context, name string, opt bucket.GetOptions, a Answer) (bucket.Object, error) {
	if _, size := contentRange(a.Header); opt.Offset == 0 || size >= 0 && size <= opt.Offset {
		return bucket.Object{Size: max(size, 0), Now: a.Now}, nil
	}
	obj, err := b.Get(ctx, name, bucket.GetOptions{Length: 1, IfNot: opt.IfNot})
	obj.Data = nil
	if err == nil && obj.Size > opt.Offset {
		return bucket.Object{}, fmt.Errorf("fetch %s: it changed while being read", name)
	}
	return obj, err
}

func rangeHeader(opt bucket.GetOptions) string {
	switch {
	case opt.Length > 0:
		return fmt.Sprintf("bytes=%d-%d", opt.Offset, opt.Offset+opt.Length-1)
	case opt.Offset > 0:
		return fmt.Sprintf("bytes=%d-", opt.Offset)
	}
	return ""
}

// contentRange reads "bytes FIRST-LAST/SIZE". What is missing is -1.
func contentRange(h http.Header) (first, size int64) {
	span, total, _ := strings.Cut(strings.TrimPrefix(h.Get("Content-Range"), "bytes "), "/")
	from, _, _ := strings.Cut(span, "-")
	number := func(s string) int64 {
		n, err := strconv.ParseInt(s, 10, 64)
		if err != nil {
			return -1
		}
		return n
	}
	return number(from), number(total)
}
