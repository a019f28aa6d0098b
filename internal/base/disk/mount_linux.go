package disk

import (
	"errors"
	"strings"

	"github.com/moby/sys/mountinfo"
)

func mountOf(dir string) (mount, error) {
	info, err := mountAbove(dir)
	if err != nil {
		return mount{}, err
	}
	onDevice := info.Major != 0
	return mount{kind: info.FSType, options: strings.Split(info.VFSOptions, ","), isOwn: onDevice || info.Mountpoint == "/"}, nil
}

// mountAbove returns the mount that has a path without links.
func mountAbove(path string) (*mountinfo.Info, error) {
	mounts, err := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) {
		return !strings.HasPrefix(path+"/", strings.TrimSuffix(m.Mountpoint, "/")+"/"), false
	})
	if len(mounts) == 0 {
		return nil, errors.Join(err, errors.New("no mount has "+path))
	}
	nearest := mounts[0]
	for _, m := range mounts {
		if len(m.Mountpoint) >= len(nearest.Mountpoint) { // a later one covers an earlier one
			nearest = m
		}
	}
	return nearest, nil
}
