#!/bin/sh
# Builds the program with link-time and profile-guided optimization, and prints its path.
# It runs a cluster on this machine in between, to see which code is hot. PORT is that cluster's first.
set -eu
cd "$(dirname "$0")/.."

host=$(rustc --print host-tuple)
PATH=$(rustc --print sysroot)/lib/rustlib/$host/bin:$PATH
llvm=$(rustc -vV | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
llvm-profdata merge --version 2>/dev/null | grep -q "version $llvm\." || {
    echo "This needs llvm-profdata $llvm: run 'rustup component add llvm-tools', or put it on PATH." >&2
    exit 1
}

work=$PWD/target/optimize
program=$PWD/target/$host/shipped/leasegrid
# With a target named, the flags leave build scripts alone.
build() { RUSTFLAGS="${RUSTFLAGS:-} $1" cargo build --locked --profile shipped --target "$host" --target-dir target; }

train() (
    trap '"$program" down --dir "$work/cluster"' EXIT
    "$program" up --detach --dir "$work/cluster" --port "${PORT:-15433}"
    LEASEGRID_URL=$("$program" urls --dir "$work/cluster" | paste -sd,)
    export LEASEGRID_URL
    "$program" bench main-job --shipments 1000000 --rate 3000 --warmup 1 --seconds 4
    "$program" bench main-job --reuse --saturate --analysts 0 --connections 1024 --warmup 1 --seconds 10
    "$program" bench orders --orders 20000 --clients 64 --warmup 0 --seconds 1
    "$program" backup --dir "$work/cluster" "$work/backup"
    # A process saves its counts as it exits, but `down` kills. A node holds the lock on its file until it has gone.
    for file in "$work"/cluster/run/*.pid; do kill -INT "$(cat "$file")"; done
    for file in "$work"/cluster/run/*.pid; do flock --shared --wait 60 "$file" true; done
)

rm -rf "$work"
build "-Cprofile-generate=$work/counts"
train >&2
llvm-profdata merge --output "$work/profile" "$work/counts"
llvm-profdata show --covered "$work/profile" | grep lg_tablet >/dev/null || {
    echo "The nodes saved no profile, so their code would be compiled as if it never ran." >&2
    exit 1
}
rm -r "$work/cluster" "$work/backup"
build "-Cprofile-use=$work/profile"
echo "$program"
