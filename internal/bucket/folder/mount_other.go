//go:build !unix

package folder

// isMounted is for mount points, and drives have letters here.
func isMounted(string) bool { return false }
