package fleet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/rest"
	"tabletrail/internal/bucket/s3"
	"tabletrail/internal/host/link"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/remote/format"
)

// A site is one remote on a running host.
type site struct {
	encrypted bool
	url       string
	addrs     []string
	key       proc.Key
	direct    string        // the endpoint for what is neither slowed nor counted
	files     bucket.Bucket // the remote's files, to fill it from a cache and back

	host      *proc.Host // if the run started it
	hostDir   string
	failover  *link.Link // behind direct, if there are several nodes
	temporary bool       // the remote is deleted at the end
}

// newSite returns an empty remote that lasts until it is closed.
func (r *run) newSite(ctx context.Context) (*site, error) {
	if len(r.Endpoints) > 0 {
		s := &site{encrypted: r.Encrypted, url: r.URL + "/run-" + rand.Text()[:6], addrs: r.Endpoints, key: r.Key, temporary: true}
		return s, s.connect(ctx)
	}
	dir, err := os.MkdirTemp(r.scratch, "host-")
	if err != nil {
		return nil, err
	}
	spec := proc.HostSpec{Program: r.HostProgram, Dir: dir, Nodes: r.Nodes}
	if r.Markers > 0 {
		spec.Flags = []string{"--marker-delay", markerDelay.String()}
	}
	host, err := proc.StartHost(ctx, spec)
	if err != nil {
		return nil, err
	}
	s := &site{encrypted: r.Encrypted, url: "s3://fleet/survey", addrs: host.Addrs, key: host.Key, host: host, hostDir: dir}
	return s, s.connect(ctx)
}

// connect sets direct and files. If it fails, it closes the site.
func (s *site) connect(ctx context.Context) (err error) {
	defer func() {
		if err != nil {
			s.close(ctx)
		}
	}()
	s.direct = "http://" + s.addrs[0]
	if len(s.addrs) > 1 {
		if s.failover, err = link.Listen(s.addrs, link.Settings{}, nil); err != nil {
			return err
		}
		s.direct = s.failover.URL()
	}
	s.files, err = s.open(s.url)
	return err
}

// open returns the files at an s3:// URL with a prefix, on the site's host.
func (s *site) open(url string) (bucket.Bucket, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(url, "s3://"), "/")
	if err := bucket.CheckName(name + "/" + prefix); err != nil {
		return nil, fmt.Errorf("%s: %w", url, err)
	}
	place := rest.Place{Scheme: "s3", Bucket: name, Prefix: prefix + "/", Endpoint: s.direct}
	files, err := s3.OpenWithKey(place, s.key.Region, s.key.ID, s.key.Secret)
	if err != nil {
		return nil, err
	}
	return bucket.Retry(files, bucket.RetryOptions{}), nil
}

// close tidies up as well as it can, also when ctx has ended.
func (s *site) close(ctx context.Context) {
	ctx = context.WithoutCancel(ctx)
	if s.temporary && s.files != nil {
		listing, _ := s.files.List(ctx, "")
		_ = forEach(ctx, listing.Files, func(ctx context.Context, f bucket.File) error { return s.files.Delete(ctx, f.Name) })
	}
	if s.failover != nil {
		s.failover.Close()
	}
	if s.host != nil {
		s.host.Stop()
		_ = os.RemoveAll(s.hostDir)
	}
}

// upload stores every file under dir on the remote, and makes that the survey's home. Going through the host's
// front door makes a cache good for any host, whatever its own disk format.
func (s *site) upload(ctx context.Context, dir string) error {
	sizes, err := filesIn(dir)
	if err != nil {
		return err
	}
	names := slices.Collect(maps.Keys(sizes))
	manifests := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isManifest(name) })
	err = forEach(ctx, slices.DeleteFunc(names, isManifest), func(ctx context.Context, name string) error {
		data, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		return s.files.Put(ctx, name, data)
	})
	if err != nil {
		return err
	}
	return forEach(ctx, manifests, func(ctx context.Context, name string) error {
		manifest, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		host, err := s.under(path.Dir(name))
		if err != nil {
			return err
		}
		return host.storeManifest(ctx, manifest)
	})
}

// isManifest reports whether a file is the manifest of the survey or of a region.
func isManifest(name string) bool { return path.Base(name) == format.ManifestName }

// under returns the remote in one of this one's folders. It must not be closed.
func (s *site) under(folder string) (_ *site, err error) {
	if folder == "." {
		return s, nil
	}
	inner := *s
	inner.url += "/" + folder
	inner.files, err = s.open(inner.url)
	return &inner, err
}

// region returns the remote of one, or with no name this one.
func (s *site) region(name string) (*site, error) {
	if name == "" {
		return s, nil
	}
	return s.under("regions/" + name)
}

// replace stores a file that may be there already, which Put would leave as it is.
func replace(ctx context.Context, b bucket.Bucket, name string, data []byte) error {
	old, err := b.Get(ctx, name, bucket.GetOptions{})
	if err == nil || errors.Is(err, bucket.ErrNotFound) {
		_, err = b.Swap(ctx, name, old.Version, data)
	}
	return err
}

// download writes the remote's files under dir, but for those in have: only manifests ever change.
func (s *site) download(ctx context.Context, dir string, have map[string]int64) error {
	listing, err := s.files.List(ctx, "")
	if err != nil {
		return err
	}
	return forEach(ctx, listing.Files, func(ctx context.Context, f bucket.File) error {
		if size, had := have[f.Name]; had && size == f.Size && !isManifest(f.Name) {
			return nil
		}
		object, err := s.files.Get(ctx, f.Name, bucket.GetOptions{})
		if err != nil {
			return err
		}
		return writeFile(filepath.Join(dir, f.Name), object.Data)
	})
}

func writeFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o666)
}

// size returns the bytes in the remote's files.
func (s *site) size(ctx context.Context) (total int64, err error) {
	listing, err := s.files.List(ctx, "")
	for _, f := range listing.Files {
		total += f.Size
	}
	return total, err
}

// laptop returns a laptop under dir that is wired straight to the site.
func (r *run) laptop(s *site, dir, name string) *proc.Laptop {
	l := &proc.Laptop{Name: name, Program: r.Program, Dir: filepath.Join(dir, name), Endpoint: s.direct, Key: s.key}
	if r.NamesProved {
		r.giveKey(l)
	}
	if r.Trace != "" {
		l.Trace = traceFile(filepath.Join(r.Trace, fmt.Sprintf("%s-%d", r.Run, r.Seed), name+".log"))
	}
	return l
}

// A traceFile is opened for each write, so that thousands hold no descriptors.
type traceFile string

func (t traceFile) Write(p []byte) (int, error) {
	if err := os.MkdirAll(filepath.Dir(string(t)), 0o777); err != nil {
		return 0, err
	}
	f, err := os.OpenFile(string(t), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666)
	if err != nil {
		return 0, err
	}
	defer func() { _ = f.Close() }()
	return f.Write(p)
}
