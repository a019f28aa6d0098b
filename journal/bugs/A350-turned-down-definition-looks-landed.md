# A350: turned down definition looks landed

See [A315](A315-turned-down-work-looks-landed.md), which has the same root.
