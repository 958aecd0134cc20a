# shellcheck shell=bash
# Starts the servers that are compared, and ends them with the script. Each survives the loss of two nodes.
: "${LEASEGRID:=target/release/leasegrid}" "${PORT:=6400}" "${CPUS:=}"
[ -z "$CPUS" ] || taskset -cp "$CPUS" $$ >/dev/null
work=$(mktemp -d) && chmod 755 "$work"
declare -A urls
etcd_members=()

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

stop_all() {
  for member in "${etcd_members[@]}"; do kill -KILL "$member"; done
  for data in "$work"/postgres/?; do [ ! -d "$data" ] || unprivileged pg_ctl -D "$data" -m immediate -s stop || true; done
  [ ! -d "$work/leasegrid" ] || "$LEASEGRID" down --dir "$work/leasegrid" >/dev/null
  rm -rf "$work"
}
trap stop_all EXIT

sql() { psql -XqAt -v ON_ERROR_STOP=1 "$(head -1 <<<"${urls[$1]}")" "${@:2}"; }
