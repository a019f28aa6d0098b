package format

import (
	"fmt"
	"strings"

	"tabletrail/internal/bucket"
)

// The folders of the files that tell how far erasures have got. Nothing needs them.
const (
	// ObeyedFolder has the laptops' reports, each with the IDs of the requests that one has carried out.
	ObeyedFolder = "erased/laptops/"
	// CleanedFolder has the empty file of a Cleaning.
	CleanedFolder = "erased/host/"
)

// DepositsFolder has the packs that package standby keeps beside a log, which an erasure must search too.
const DepositsFolder = "inbox/work/"

// A Cleaning says that a log, up to some record and until its next rewrite, has nothing of a set of erased names.
type Cleaning struct {
	// Digest stands for that set.
	Digest   string
	Rewrites uint64
	Mark
}

// String returns the name of its file.
func (c Cleaning) String() string {
	return fmt.Sprintf("%s%d-%d-%s-%s", CleanedFolder, c.Generation, c.Rewrites, c.ID, c.Digest)
}

// CleanedGeneration returns the generation in such a name, or 0.
func CleanedGeneration(name string) (generation uint64) {
	_, _ = fmt.Sscanf(name, CleanedFolder+"%d-", &generation) // it then stays 0
	return generation
}

// ReportName returns that of the report of the laptop with a key, once it has obeyed so many requests.
func ReportName(key string, requests int) string {
	return fmt.Sprintf("%s%s-%06d", ObeyedFolder, key, requests)
}

// LatestReports returns the name of each laptop's last report in a listing, by its key, and the names of the others.
func LatestReports(listing bucket.Listing) (latest map[string]string, older []string) {
	latest = map[string]string{}
	for _, f := range listing.Files {
		key, _, _ := strings.Cut(strings.TrimPrefix(f.Name, ObeyedFolder), "-")
		if latest[key] != "" {
			older = append(older, latest[key])
		}
		latest[key] = f.Name
	}
	return latest, older
}
