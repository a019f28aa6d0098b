# O25: a new invitation didn't let a revoked laptop back in

It has the root of [O1](O1-invitations-were-not-used-up.md), which tells of it.
