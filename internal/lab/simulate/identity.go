package simulate

// identityRules say which row is which. The stories of the merge's model hold them.
var identityRules = []rule{}
