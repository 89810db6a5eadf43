#!/bin/bash
# Each call runs the next variant, always with the binaries of the candidate.
cd ../candidate; index=$(cat counter 2>/dev/null || echo 0); echo $((index + 1)) > counter
wave="python3 diagnosis/observe.py target/release --rate 2500 --wave-percent 100 --warmup 10 --quiet 14 --reclamation-timeout 25"
case $index in
0) $wave ;;
1) PARAMETERS=2,3,1.5 $wave ;;
2) PARAMETERS=0.08,0.16,1.5 $wave ;;
3) $wave --kill-node ;;
4) $wave --scheduler off --wave-size 4GB ;;
*) echo "no variant" ;;
esac
