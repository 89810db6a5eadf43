"""Runs the next line of the experiment list: `VARIABLES | CONFIG | OPTIONS`."""
import json, os, shutil, subprocess, sys, time
counter = "/tmp/wave-counter"
index = int(open(counter).read()) if os.path.exists(counter) else 0
open(counter, "w").write(str(index + 1))
common, lines = sys.argv[1], sys.argv[2:]
if index >= len(lines): sys.exit(0)
for line in lines[index].split(";"):
    if line.startswith("!"):
        subprocess.run(line[1:], shell=True)
        continue
    names, config, options = line.split("|")
    open("/tmp/wave.toml", "w").write(config.replace(",", "\n"))
    environment = dict(os.environ, **{"X_" + name: "1" for name in names.split()})
    command = f"timeout 270 ../candidate/target/release/tiermem-bench wave --json --data-dir /tmp/wave-data --config /tmp/wave.toml {common} {options}"
    if "PERF" in names: subprocess.Popen("sleep 26; perf record -g -e cpu-clock -F 999 -C 0-7 -o /tmp/wave.perf sleep 3 2>/tmp/wave.perf.log; vmstat 1 2 | tail -1 >> /tmp/wave.perf.log", shell=True)
    start = time.time()
    result = subprocess.run(command.split(), env=environment, capture_output=True, text=True)
    print("##", line, f"{time.time()-start:.0f}s", [l.split()[0] for l in result.stderr.splitlines() if " s: " in l])
    try:
        r = json.loads(result.stdout)
        for p in r["quiet"], r["wave"]:
            print(f"{p['duration_s']:.1f}s", *(f"{v:.2f}" for v in p["recall"].values()), f"c{p['commit']['p99_ms']:.1f} m{p['month_old']['p99_ms']}/{p['month_old_read_count']} d{p['disk_recall_fraction']:.2f} cpu{p['node_cpu_cores']:.2f}")
        print(f"R{r['wave_p99_ratio']:.2f} W{r['max_window_p99_ratio']:.2f} {r['demotion_bytes_per_second']/1e6:.0f}MB/s {r['demotion_objects_per_second']:.0f}o/s cost{r['cost_ratio']:.3f} rec{r['reclamation_s']:.0f} h{r['history_three_copy_cost_ratio']:.1f} t{r['three_copy_cost_ratio']:.1f} sh{r['wave_byte_share']:.2f}/{r['wave_object_share']:.2f} e{r['errors']}/{r['wrong_answers']} sat{r['saturation_turns_per_second']} rate{r['turns_per_second']:.0f} seed{r['seed']}")
        if r["node_failure"]: print(list(r["node_failure"].values()))
        t = r["timeline"]
        print(f"t0={t[0]['time_s']:.1f} t1={t[-1]['time_s']:.1f}", *(f"{p['recall_p99_ms']:.1f}" for p in t))
        if "PLOT" in names:
            print(*(f"{p['time_s']:.0f}:{p['segment_bytes']/1e8:.0f}:{p['pack_bytes']/1e8:.0f}" for p in t[::2] + t[-1:]))
            print([round(v / 1e6) for v in r["final_bytes"].values()])
    except Exception as error:
        print(repr(error), result.stderr[-700:])
    print(*[l[:150] for l in result.stderr.splitlines() if " s: " not in l][:2])
    if index == 0: print(shutil.disk_usage("/tmp"), r["hardware"]["cpu_model"], r["hardware"]["kernel"], r["hardware"]["memory_bytes"])
    for directory in "/tmp/wave-data", "/dev/shm/wave-archive": shutil.rmtree(directory, ignore_errors=True)
    subprocess.run(["sync"])
