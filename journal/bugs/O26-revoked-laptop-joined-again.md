# O26: a revoked laptop admitted itself again

It has the root of [O1](O1-invitations-were-not-used-up.md), which tells of it.
