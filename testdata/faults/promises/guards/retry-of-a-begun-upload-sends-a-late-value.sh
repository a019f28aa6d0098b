# G141. A sync of a plain value is killed as it tries to write to the host. The column then becomes private, and the next sync sends the value in the clear.
. "$(dirname "$0")/lib.sh"
survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT)" ana
edit ana "INSERT INTO nests VALUES (1, '$SECRET')"
if triggered; then
  rm -rf host/.work; touch host/.work
  XDG_CONFIG_HOME=$W/settings/ana TABLETRAIL_TRACE=1 "$T" -C ana sync >trace 2>&1 &
  sync=$!
  until grep -q 'file exists' trace; do kill -0 $sync || broke "the sync tried no write"; sleep 0.1; done
  kill -9 $sync; wait $sync; rm host/.work
fi
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"; run on ana sync
kept_secret
