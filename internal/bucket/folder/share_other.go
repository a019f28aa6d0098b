//go:build !unix

package folder

// share has nothing to do on this system, where a new file inherits its folder's permissions.
func (b *Bucket) share(string) {}
