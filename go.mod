module tabletrail

go 1.26
