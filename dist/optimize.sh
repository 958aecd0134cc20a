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
    "$program" bench main-job --shipments 2000000 --rate 3000 --warmup 1 --seconds 10
    "$program" bench main-job --reuse --saturate --analysts 0 --connections 512 --warmup 1 --seconds 20
    "$program" bench orders --orders 100000 --clients 64 --warmup 1 --seconds 2
    "$program" backup --dir "$work/cluster" "$work/backup"
)

rm -rf "$work"
build "-Cprofile-generate=$work/counts"
train >&2
llvm-profdata merge --output "$work/profile" "$work/counts"
rm -r "$work/cluster" "$work/backup"
build "-Cprofile-use=$work/profile"
echo "$program"
