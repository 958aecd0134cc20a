# shellcheck shell=bash
# Starts the servers that are compared, and ends them with the script. Each survives the loss of two nodes.
: "${LEASEGRID:=target/release/leasegrid}" "${PORT:=6400}" "${CPUS:=}"
[ -z "$CPUS" ] || taskset -cp "$CPUS" $$ >/dev/null
work=$(mktemp -d) && chmod 755 "$work"
declare -A urls
others=()

# PostgreSQL refuses to run as root.
unprivileged() {
  if ((EUID)); then "$@"; else (cd / && setpriv --reuid=nobody --regid=nogroup --clear-groups "$@"); fi
}

start_postgres() {
  local at=$work/postgres port=$((PORT + 10))
  mkdir "$at" && { ((EUID)) || chown nobody "$at"; }
  unprivileged initdb -D "$at/0" -U bench -A trust --locale=C -E UTF8 >/dev/null
  printf '%s\n' "unix_socket_directories = ''" max_connections=1100 shared_buffers=4GB work_mem=512MB \
    wal_buffers=64MB max_wal_size=16GB checkpoint_timeout=30min random_page_cost=1.1 jit=off >>"$at/0/postgresql.conf"
  urls[postgres]=postgresql://bench@127.0.0.1:$port/postgres
  for i in 0 1 2; do
    ((i == 0)) || unprivileged pg_basebackup -d "${urls[postgres]}?application_name=s$i" -D "$at/$i" -R -c fast -C -S "s$i"
    unprivileged pg_ctl -D "$at/$i" -o "-p $((port + i))" -l "$at/$i.log" -sw start
  done
  sql postgres -c "ALTER SYSTEM SET synchronous_standby_names = 'FIRST 2 (s1, s2)'" -c 'SELECT pg_reload_conf()' >/dev/null
}

start_leasegrid() {
  "$LEASEGRID" up --detach --dir "$work/leasegrid" --port "$PORT" >/dev/null
  urls[leasegrid]=$("$LEASEGRID" urls --dir "$work/leasegrid")
}

# Another build of Leasegrid.
start_earlier() {
  "$EARLIER" up --detach --dir "$work/earlier" --port $((PORT + 1000)) >/dev/null
  urls[earlier]=$("$EARLIER" urls --dir "$work/earlier")
}

stop_all() {
  for pid in "${others[@]}"; do kill -KILL "$pid"; done
  for data in "$work"/postgres/?; do [ ! -d "$data" ] || unprivileged pg_ctl -D "$data" -m immediate -s stop || true; done
  [ ! -d "$work/leasegrid" ] || "$LEASEGRID" down --dir "$work/leasegrid" >/dev/null
  [ ! -d "$work/earlier" ] || "$EARLIER" down --dir "$work/earlier" >/dev/null
  rm -rf "$work"
}
trap stop_all EXIT

sql() { psql -XqAt -v ON_ERROR_STOP=1 "$(head -1 <<<"${urls[$1]}")" "${@:2}"; }

load_parcels() {
  awk 'BEGIN { for (id = 1; id <= 1000000; id++) {
    word = sprintf("%08x%08x%04x", rand() * 2^31, rand() * 2^31, rand() * 2^16); text = word word
    printf "%d\t%d\t0\t%s\n", id, 1 + id * 7919 % 1000000, text text text text text text text } }' >"$work/rows"
  sql "$1" -c 'CREATE TABLE parcels (id int PRIMARY KEY, next_leg int NOT NULL, version bigint NOT NULL,
    manifest text NOT NULL) WITH (fillfactor = 85)'
  local started=$EPOCHREALTIME
  sql "$1" -c 'COPY parcels FROM STDIN' <"$work/rows"
  awk "BEGIN { printf \"$1 COPY of 1,000,000 rows: %.1f s\n\", $EPOCHREALTIME - $started }"
  sql "$1" -c 'VACUUM ANALYZE parcels'
}
