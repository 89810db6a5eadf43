#!/bin/bash
# Each call runs the next variant, always with the binaries of the candidate.
cd ../candidate; index=$(cat counter 2>/dev/null || echo 0); echo $((index + 1)) > counter
wave="wave target/release --wave-percent 100 --rate 2500 --warmup 4 --quiet 12 --reclamation-timeout 12"
case $index in
0) FACTORS=63 python3 diagnosis/observe.py "all factors, 2.5 GB" $wave --wave-size 2.5GB ;;
1) FACTORS=48 python3 diagnosis/observe.py "priorities, 6 GB" $wave --wave-size 6GB ;;
2) FACTORS=15 FORCED=48 python3 diagnosis/observe.py "pauses with both priorities, 2.5 GB" $wave --wave-size 2.5GB ;;
3) FACTORS=48 python3 diagnosis/observe.py "priorities, 5,000 turns/s, 2.5 GB" ${wave/2500/5000} --wave-size 2.5GB ;;
*) echo "no variant" ;;
esac
