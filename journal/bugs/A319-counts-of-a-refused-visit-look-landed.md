# A319: counts of a refused visit look landed

See [A315](A315-turned-down-work-looks-landed.md), which has the same root.
