package dial

import (
	"os"
	"path"
	"strings"

	"tabletrail/internal/bucket/open"
	"tabletrail/internal/remote"
)

// isSameFolder reports whether an address is a path of a folder on this machine.
func isSameFolder(address, dir string) bool {
	if !open.IsFolder(address) {
		return false
	}
	first, errFirst := os.Stat(address)
	second, errSecond := os.Stat(dir)
	return errFirst == nil && errSecond == nil && os.SameFile(first, second)
}

// isSameBucket reports whether a bucket's address leads only to where a known one does.
func isSameBucket(address, known string) bool {
	own, other := partsOf(address), partsOf(known)
	return own.url == other.url && own.account == other.account && (own.endpoint == other.endpoint || open.IsAmong(own.endpoint, other.endpoint))
}

type addressParts struct{ url, endpoint, account string }

// partsOf splits an address that placeOf has made.
func partsOf(address string) addressParts {
	url, server, _ := strings.Cut(address, remote.ServerMark)
	scheme, name, _ := strings.Cut(url, "://")
	parts := addressParts{url: strings.ToLower(scheme) + "://" + path.Clean(name), endpoint: server}
	if at := strings.LastIndex(server, " "); scheme == "az" && at >= 0 {
		parts.endpoint, parts.account = server[:at], server[at+1:]
	}
	return parts
}
