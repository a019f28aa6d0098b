# J30: one refresh after ogr2ogr ended the doubt

This was left of [J28](J28-ogr2ogr-forgets.md), whose account covers it.
