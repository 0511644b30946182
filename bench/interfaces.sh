#!/usr/bin/env bash
# Times each command against three nodes on this machine, and prints milliseconds.
#
#   bench/interfaces.sh plain|tls [BINARY] [PORT]
#
# It works in a temporary folder below the current one, and needs about 6 GB there.
set -euo pipefail
oncekv=$(realpath "${2:-target/release/oncekv}")
port=${3:-7400}
work=$(mktemp -d -p "$PWD")
trap 'kill ${dev:-} 2>/dev/null || true; wait; rm -r "$work"' EXIT
cd "$work"

secure=()
export ONCEKV_ENDPOINT=http://127.0.0.1:$port
if [[ ${1:?plain or tls} == tls ]]; then
  secure=(--secure)
  export ONCEKV_ENDPOINT=https://127.0.0.1:$port ONCEKV_CA=data/secrets/ca.crt ONCEKV_TOKEN_FILE=data/secrets/admin.key
fi

# timed NAME RUNS COMMAND...: the median of that many runs.
timed() {
  local name=$1 runs=$2 began micros=() median
  shift 2
  for _ in $(seq "$runs"); do
    began=${EPOCHREALTIME/[.,]/}
    "$@" >/dev/null 2>errors || { cat errors >&2; exit 1; }
    micros+=($((${EPOCHREALTIME/[.,]/} - began)))
  done
  median=$(printf '%s\n' "${micros[@]}" | sort -n | sed -n "$((runs / 2 + 1))p")
  echo "$name: $((median / 1000)).$((median % 1000 / 100))"
}

start() {
  rm -f said
  "$oncekv" dev --dir data --port "$port" --set storage.capacity=4GiB "${secure[@]}" >said &
  dev=$!
  until grep -qs ready said; do kill -0 $dev && sleep 0.005 || return 1; done
}

stop() { kill $dev && wait $dev; }

head -c 8000 /dev/urandom >small
head -c 16M /dev/urandom >large
timed "dd 8 KB" 21 dd if=small of=copy conv=fdatasync
timed "dd 16 MiB" 5 dd if=large of=copy bs=16M oflag=direct conv=fdatasync
timed "first start" 1 start
timed "--version" 21 "$oncekv" --version
for value in small large; do
  timed "put $value" 21 "$oncekv" put key $value
  timed "get $value" 21 "$oncekv" get key
done
"$oncekv" bench --size 8KB --load 4MB --workers 1 --mix get=1 --duration 1s | awk '/p50/ { print "client " $1 ": " $5 }'

timed "load 1 GB" 1 "$oncekv" bench --load 1GB --steady 0 --prefix documents/ --keep
timed "backup" 1 "$oncekv" backup documents/ documents.tar
timed "dd read 1 GB" 1 dd if=documents.tar bs=2M iflag=direct
timed "verify" 1 "$oncekv" verify
timed "cp down" 1 "$oncekv" cp -r kv:documents files
timed "rm -r" 1 "$oncekv" rm -r documents
timed "restore" 1 "$oncekv" restore documents.tar
timed "cp up" 1 "$oncekv" cp -r files kv:documents
"$oncekv" rm -r documents >/dev/null

timed "load 1M" 1 "$oncekv" bench --size 100B --load 100MB --steady 0 --prefix many/ --keep --workers 256
timed "ls 1M" 1 "$oncekv" ls many/
timed "ls -d 1M" 1 "$oncekv" ls -d many/
timed "backup 1M" 1 "$oncekv" backup many/
timed "verify 1M" 1 "$oncekv" verify
timed "stop" 1 stop
timed "restart" 1 start
timed "rm -r 1M" 1 "$oncekv" rm -r many
