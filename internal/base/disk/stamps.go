package disk

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"strings"
	"time"
)

// Stamps returns texts that tell a file from its copies, also where it is reached by another path or from another
// machine. If two calls have a stamp in common, they were about one file.
//
// One stamp is the file's number, which outlasts a change of its permissions. The other is the time at which the file
// system last changed it, which no copying program can set, and which outlasts a file server that makes up numbers.
// FAT has no such time, and its numbers change with each mount, so there it is the drive and the file's path on it.
func Stamps(path string) ([]string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	number, changed, err := numberAndChange(path)
	if err != nil {
		return nil, err
	}
	stamps := []string{fmt.Sprintf("%x-%x", number, info.ModTime().Unix())}
	if !changed.Equal(changed.Truncate(fatTick)) { // FAT has no such time, and gives one that is copied
		return append(stamps, fmt.Sprintf("%x", changed.UnixMicro())), nil
	}
	if serial, within, err := placeOnDrive(path); err == nil {
		stamps = append(stamps, fmt.Sprintf("%x:%x", serial, crc32.ChecksumIEEE([]byte(strings.ToLower(within)))))
	}
	return stamps, nil
}

var errNoSerial = errors.New("the drive has no serial number of FAT's")

// fatTick is the finest step of any time on FAT or exFAT.
const fatTick = 10 * time.Millisecond
