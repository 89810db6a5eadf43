#!/bin/bash
# Runs one line of variants for each call in the checkout `candidate`.
[ $(basename $PWD) = candidate ] || exit 0
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
r() { v=$1; shift; env $v target/release/tiermem-bench turn --json "$@" 2>/tmp/err | python3 -c "
import json,sys
r=json.load(sys.stdin)
print('$v tps %.0f cpu %.0f recall %.1f/%.1f commit %.1f/%.1f err %s'%(r['turns_per_second'],r['server_cpu_us_per_turn'],r['recall']['p50_ms'],r['recall']['p99_ms'],r['commit']['p50_ms'],r['commit']['p99_ms'],r['errors']))" || tail -3 /tmp/err; }
eval "${@:$((n+1)):1}"
