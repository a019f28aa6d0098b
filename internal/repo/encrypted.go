package repo

// Encrypts reports whether this laptop encrypts each new host. It does once it has one that is encrypted.
func (n *Metadata) Encrypts() bool {
	for _, stored := range n.Remotes {
		if stored.Encrypted {
			return true
		}
	}
	return n.Encrypted
}

// IsEncrypted reports whether a remote is encrypted, or will be if it turns out to be empty.
func (n *Metadata) IsEncrypted(remote string) bool {
	stored := n.Remotes[remote]
	return stored.Encrypted || stored.Branches.IsZero() && n.Encrypts()
}

// HasEncryptedHome reports whether one of the remotes is the survey's home, and is encrypted.
func (n *Metadata) HasEncryptedHome() bool {
	for _, stored := range n.Remotes {
		if stored.Encrypted && stored.Role == Home {
			return true
		}
	}
	return false
}
