#!/bin/bash
# Each call runs the next variant, always with the binaries of the candidate.
cd ../candidate; index=$(cat counter 2>/dev/null || echo 0); echo $((index + 1)) > counter
export TRACE=1
wave="wave target/release --wave-percent 50 --rate 2500 --warmup 6 --quiet 10 --reclamation-timeout 25"
fio="fio --name=load --direct=1 --bs=256k --rw=write --numjobs=5 --rate=100m --refill_buffers --output=/dev/null"
case $index in
0|1|2) python3 diagnosis/observe.py "main $index" $wave ;;
3) python3 diagnosis/observe.py "fio 500 MiB/s, overwrites of 2.5 GB" shell "$fio --size=500m --time_based --runtime=45" ;;
4) python3 diagnosis/observe.py "fio 500 MiB/s, new blocks" shell "$fio --size=5g --fallocate=none" ;;
5) python3 diagnosis/observe.py "fio 500 MiB/s, files of 64 MiB, deleted" shell "$fio --size=64m --loops=60 --unlink_each_loop=1 --fallocate=none" ;;
esac
