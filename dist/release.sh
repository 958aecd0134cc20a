#!/bin/sh
# Builds target/dist/leasegrid-VERSION-ARCH-linux.tar.gz. Give a binary to package that one instead.
set -eu
binary=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."
[ -n "$binary" ] || binary=$(dist/optimize.sh)

name=leasegrid-$("$binary" --version | cut -d' ' -f2)-$(uname -m)-linux
stage=target/dist/$name
rm -rf "$stage"
mkdir -p "$stage/completions"
install --strip "$binary" "$stage/leasegrid"
cp -r LICENSE README.md docs dist/leasegrid.service dist/node.toml dist/alerts.yml dist/Containerfile dist/kubernetes.yaml "$stage"
"$binary" completions bash >"$stage/completions/leasegrid.bash"
"$binary" completions zsh >"$stage/completions/_leasegrid"
"$binary" completions fish >"$stage/completions/leasegrid.fish"

cd target/dist
tar --owner=0 --group=0 -czf "$name.tar.gz" "$name"
sha256sum "$name.tar.gz" >"$name.tar.gz.sha256"
rm -r "$name"
realpath "$name.tar.gz"
