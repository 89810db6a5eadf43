#!/bin/bash
# Usage: measure_polls.sh BINARY_DIRECTORY. Runs `turn` once with each variant, in about 100 s.
run_turn() {
    name=$1 switches=$2; shift 2
    env $switches "$binaries/tiermem-bench" turn --json --groups 1500 --warmup 2 "$@" 2>/dev/null | python3 -c '
import json, sys
r = json.load(sys.stdin)
print(sys.argv[1], round(r["turns_per_second"]), round(r["server_cpu_us_per_turn"]),
      *(round(r["recall"][k], 2) for k in ("p50_ms", "p99_ms", "p999_ms")),
      round(r["commit"]["p99_ms"], 1), r["errors"], r["wrong_answers"])' "$name"
}
binaries=$1 inline="X_OFFLOAD=999999999 X_SEARCH=0" rate="--rate 2000 --duration 7"
run_turn base "$inline X_PREFAULT=0" $rate
run_turn prefault "$inline" $rate
run_turn prefault+slice "$inline X_SLICE=300" $rate
run_turn prefault+offload "" $rate
run_turn all "X_SLICE=300" $rate
run_turn all+nice "X_SLICE=300 X_NICE=1" $rate
run_turn all+locate "X_SLICE=300 X_LOCATE=48" $rate
run_turn pool "$inline X_PREFAULT=0 X_BUSY=30 X_POOL=30" $rate
run_turn peak-base "$inline X_PREFAULT=0" --duration 4
run_turn peak-all "X_SLICE=300" --duration 4
