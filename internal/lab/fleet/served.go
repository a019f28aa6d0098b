package fleet

import (
	"context"

	"tabletrail/internal/host/link"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/remote/format"
)

// A Served is a survey's home in a bucket, which one laptop reaches through a link.
type Served struct {
	site     *site
	wire     *link.Link
	settings link.Settings
}

// Serve has a program serve a copy of the home in a folder. The copy is kept under scratch. The caller must call Close.
func Serve(ctx context.Context, program, folder, scratch string, settings link.Settings) (*Served, error) {
	r := &run{scratch: scratch}
	r.HostProgram = program
	r.Nodes = 1
	site, err := r.newSite(ctx)
	if err != nil {
		return nil, err
	}
	s := &Served{site: site, settings: settings}
	if err = site.upload(ctx, folder); err == nil {
		s.wire, err = link.Listen(site.addrs, link.Settings{}, nil)
	}
	if err != nil {
		site.close(ctx)
		return nil, err
	}
	return s, nil
}

// Connect puts a laptop on the link, and returns the survey's address. The link has no limits until the first Show.
func (s *Served) Connect(laptop *proc.Laptop) string {
	laptop.Endpoint = s.wire.URL()
	laptop.Key = s.site.key
	return s.site.url
}

// Show replaces the manifest, and gives the laptop a fresh link.
func (s *Served) Show(ctx context.Context, manifest []byte) error {
	manifest, err := s.site.rehome(ctx, manifest)
	if err != nil {
		return err
	}
	s.wire.Reset(s.settings, nil)
	return replace(ctx, s.site.files, format.ManifestName, manifest)
}

// Traffic returns what has crossed the link since the last Show.
func (s *Served) Traffic() link.Stats { return s.wire.Stats() }

// Close stops the link and the host.
func (s *Served) Close(ctx context.Context) {
	s.wire.Close()
	s.site.close(ctx)
}
