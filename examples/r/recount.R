# Double the counts at the weir: Rscript recount.R DATABASE [COMMIT]
source("frames.R")

args <- commandArgs(trailingOnly = TRUE)
db <- args[1]
base <- if (length(args) > 1) args[2] else trail_head(db)

counts <- trail_read(db, "SELECT * FROM counts", at = base)
weir <- counts$site == "weir"
counts$individuals[weir] <- counts$individuals[weir] * 2
cat(trail_write(db, "counts", counts, base)$changed, "rows changed\n")
invisible(trail_run(db, "commit", "-m", "Only half of each weir sample was sorted"))
