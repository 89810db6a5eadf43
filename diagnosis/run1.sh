#!/bin/bash
# Each call runs the next variant, always with the binaries of the candidate.
cd ../candidate; index=$(cat counter 2>/dev/null || echo 0); echo $((index + 1)) > counter
wave="python3 diagnosis/observe.py target/release --rate 2500"
case $index in
0) TRACE=1 $wave --wave-percent 50 --quiet 15 ;;
1) python3 diagnosis/device.py 10 none new old k64 m1 one synced idle new none ;;
2) TRACE=1 IDLE=1 $wave --wave-percent 100 --warmup 8 --quiet 12 --reclamation-timeout 20 ;;
*) echo "no variant" ;;
esac
