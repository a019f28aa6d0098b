package bucket

import (
	"context"
	"fmt"
	"slices"
)

// maxListed bounds the files in a listing, and so the memory that a host can claim.
const maxListed = 2_000_000

// A Pager is a back end whose listings take several requests. Retry uses it so
// that a fault costs one page.
type Pager interface {
	// ListPage returns the first page for an empty token, or else the one after
	// the page whose Next is token.
	ListPage(ctx context.Context, prefix, token string) (Page, error)
}

// A Page is part of a listing, in any order.
type Page struct {
	Listing
	Next string // empty on the last page
}

// ListPages joins all the pages that get returns. The time is the first page's,
// so that no file seems older than it was when listed.
func ListPages(get func(token string) (Page, error)) (Listing, error) {
	var all Listing
	seen := map[string]bool{}
	for token := ""; ; {
		page, err := get(token)
		if err != nil {
			return Listing{}, err
		}
		if token == "" {
			all.Now = page.Now
		}
		all.Files = append(all.Files, page.Files...)
		if token = page.Next; token == "" {
			SortFiles(all.Files)
			all.Files = slices.CompactFunc(all.Files, func(a, b File) bool { return a.Name == b.Name })
			return all, nil
		}
		if seen[token] || len(all.Files) > maxListed || len(seen) > maxListed/100 {
			return Listing{}, fmt.Errorf("%w: the host's listing doesn't end within %d files", ErrTooLarge, maxListed)
		}
		seen[token] = true
	}
}
