"""Runs `turn` for each LOAD:SWITCHES argument, and prints figures for one turn."""
import glob, json, os, re, subprocess, sys, tempfile, time
LOADS = {
    "300": "--groups 5000 --duration 8 --rate 300",
    "2000": "--groups 5000 --duration 8 --rate 2000",
    "steady": "--groups 5000 --warmup 35 --duration 10 --rate 2000",
    "peak": "--groups 10000 --duration 10",
}
def take_sample(directory):
    rows = [json.load(open(path)) for path in glob.glob(directory + "/*.json")]
    sockets = subprocess.run(["ss", "-HtinpO"], capture_output=True, text=True).stdout.splitlines()
    def sum_bytes(name, key):
        return sum(int(n) for line in sockets if name in line for n in re.findall(key + r":(\d+)", line))
    sent = sum_bytes('"tiermem-bench"', "bytes_acked")
    return time.time(), [sum(column) for column in zip(*rows)], sent, sum_bytes('"tiermem"', "bytes_received") - sent
def describe_report(r):
    return (f"{r['turns_per_second']:.0f}/s c={r['commit']['p50_ms']:.2f},{r['commit']['p99_ms']:.1f} "
        f"r={r['recall']['p50_ms']:.2f},{r['recall']['p99_ms']:.1f} cpu={r['server_cpu_us_per_turn']:.0f} "
        f"dev={(r['device_bytes_per_turn'] or 0) / 1024:.0f} e={r['errors'] + r['wrong_answers']}")
for argument in sys.argv[1:]:
    load, switches = argument.split(":")
    directory = tempfile.mkdtemp(dir="/dev/shm")
    command = os.environ.get("BENCH", "target/release/tiermem-bench") + " turn --json " + LOADS[load]
    command += " --peers=postgresql --install-peers" * ("pg" in switches)
    environment = dict(os.environ, COMMIT_SWITCHES=switches, COMMIT_COUNTERS=directory)
    output, errors = open(directory + "/out", "w+"), open(directory + "/errors", "w+")
    process, samples = subprocess.Popen(command.split(), env=environment, stdout=output, stderr=errors), []
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [max(cpus)])
    while process.poll() is None:
        samples.append(take_sample(directory))
        time.sleep(1)
    os.sched_setaffinity(0, cpus)
    try:
        report = json.load(open(output.name))
        print(argument, describe_report(report), end=" ")
        last = max(range(len(samples)), key=lambda index: samples[index][3]) - 1
        start, end = samples[last - 6], samples[last]
        scale = report["turns_per_second"] * (end[0] - start[0]) * 1024
        counts = [(b - a) / scale for a, b in zip(start[1], end[1])]
        print("s/l/bg/0/log=%.0f/%.0f/%.0f/%.0f/%.1f w=%.1f,%.1f one=%.2f" % tuple(counts[:8]),
            f"net={(end[3] - start[3]) / (end[2] - start[2]):.2f}")
        for peer in (report.get("peers") or {}).values():
            print(" PG", describe_report(peer))
    except Exception as error:
        print(argument, repr(error), open(errors.name).read()[-150:])
