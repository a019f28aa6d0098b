# Z41: `gc` stopped the refresh of a file with points

See [T100](T100-first-catalog-taken-by-gc.md).
