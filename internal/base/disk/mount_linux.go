package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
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

// placeOnDrive returns the serial number of the FAT or exFAT drive that has a file, and the file's path on that drive.
func placeOnDrive(path string) (serial uint32, within string, err error) {
	path = resolve(path)
	info, err := mountAbove(path)
	if err != nil {
		return 0, "", err
	}
	serial, err = serialOf(info.Source)
	return serial, filepath.Join(info.Root, strings.TrimPrefix(path, info.Mountpoint)), err
}

// serialOf asks udev, since users may not read a device. A machine without udev has only the device.
func serialOf(device string) (uint32, error) {
	links, _ := filepath.Glob("/dev/disk/by-uuid/????-????")
	for _, link := range links {
		var high, low uint32
		if _, err := fmt.Sscanf(filepath.Base(link), "%4X-%4X", &high, &low); err == nil && resolve(link) == resolve(device) {
			return high<<16 | low, nil
		}
	}
	if !strings.HasPrefix(device, "/dev/") {
		return 0, errNoSerial
	}
	f, err := os.Open(device)
	if err != nil {
		return 0, err
	}
	defer func() { _ = f.Close() }()
	sector := make([]byte, 512)
	if _, err := io.ReadFull(f, sector); err != nil {
		return 0, err
	}
	return serialIn(sector)
}

// serialIn reads a drive's first sector.
func serialIn(sector []byte) (uint32, error) {
	switch {
	case string(sector[3:8]) == "EXFAT":
		return binary.LittleEndian.Uint32(sector[100:]), nil
	case string(sector[82:87]) == "FAT32":
		return binary.LittleEndian.Uint32(sector[67:]), nil
	}
	return 0, errNoSerial
}
