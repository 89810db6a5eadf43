report() { perf report -i /tmp/wave.perf --stdio -g none "$@" 2>/dev/null | grep -v '^#' | grep . | sed -E 's/ +/ /g; s/tiermem_//g; s/tokio::(runtime::)?//g; s/\[.\] //; s/::h[0-9a-f]{16}//; s/%//g; s/ - - *$//; s/^ //'; }
case $1 in
1) cat /tmp/wave.perf.log | tail -1; report --no-children --sort dso | head -5; report --no-children --sort sym | head -30 | cut -c1-42;;
2) report --children --sort sym | grep -E '__x64_sys|page_fault$|do_idle|ret_from_fork$|worker_thread|asm_' | head -22 | cut -d' ' -f1,3- | cut -c1-36;;
3) report --children --sort sym | grep -E '::' | grep -vE 'task::|scheduler::multi|std::|core::|blocking::pool' | head -22 | cut -d' ' -f1,3- | sed -E 's/[a-z_]+:://; s/::\{+closure[^}]*\}+//g' | cut -c1-56;;
esac
