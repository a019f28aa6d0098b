# O42: a photo in a `TEXT` column of 0.3.0 was dropped after the upgrade

It shares its cause and its fix with [O41](O41-photos-that-an-earlier-release-never-sent.md).
