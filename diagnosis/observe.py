"""Runs a command beside disk, timer and page-fault probes, and explains the longest stalls.

Usage: observe.py LABEL wave BINARY_DIRECTORY ARGUMENTS... | observe.py LABEL shell COMMAND
"""
import bisect, ctypes, struct, collections, glob, json, mmap, multiprocessing, os, pickle, random, re, shutil, signal, subprocess, sys, tempfile, time
now = time.monotonic
label, mode = sys.argv[1:3]
directory = tempfile.mkdtemp(dir=os.environ.get('OBSERVE_DIRECTORY', '.'))
scratch = tempfile.mkdtemp(dir='/dev/shm')
stop = multiprocessing.Event()
cpus = sorted(os.sched_getaffinity(0))
buffer = mmap.mmap(-1, 4096)
with open(directory + '/probe', 'wb') as file:
    file.write(os.urandom(16 << 20)); file.flush(); os.fsync(file.fileno())
shutil.copy(directory + '/probe', directory + '/probe2'); subprocess.run(['sync', directory + '/probe2'])
writer = os.open(directory + '/probe', os.O_RDWR | os.O_DIRECT)
reader = os.open(directory + '/probe2', os.O_RDONLY | os.O_DIRECT)
def write_block(): os.pwritev(writer, [buffer], random.randrange(4096) * 4096); os.fdatasync(writer)
def read_block(): os.preadv(reader, [buffer], random.randrange(4096) * 4096)
def sleep_briefly(): time.sleep(.002)
def read_text(path):
    try:
        with open(path) as file: return file.read()
    except OSError: return ''
def sample_system():
    disk = [int(x) for x in read_text('/sys/block/vda/stat').split()]
    cpu = [[int(x) for x in line.split()[1:]] for line in read_text('/proc/stat').splitlines()[1:33]]
    server = [cpu[index] for index in cpus[:8]]
    return dict(r=disk[2] * 512e-6, w=disk[6] * 512e-6, d=disk[13] * 512e-6, steal=sum(c[7] for c in cpu) / 100,
        idle=sum(c[3] + c[4] for c in server) / 100, memory=int(read_text('/proc/pressure/memory').split()[4][6:]) / 1e6,
        dirty=int(re.search(r'Dirty: +(\d+)', read_text('/proc/meminfo'))[1]) >> 10)
def list_children(pid):
    children = [c for path in glob.glob(f'/proc/{pid}/task/*/children') for c in read_text(path).split()]
    return children
root = multiprocessing.Value('i', 0)
def sample_threads():
    states = []
    for pid in list_children(root.value):
        for task in glob.glob(f'/proc/{pid}/task/*'):
            match = re.search(r'\((.*)\) (\w)', read_text(task + '/stat'))
            if match and match[2] in 'DR':
                states.append(match[1][:10] + ':' + (read_text(task + '/wchan')[:18] if match[2] == 'D' else 'R'))
    return states
MASK = int(os.environ.get('FACTORS', 0)); FORCED = int(os.environ.get('FORCED', 0)); os.environ['OPERATIONS'] = scratch + '/operations'
def get_factors(unix_ms):
    value = unix_ms // 500 * 0x9e3779b97f4a7c15 % 2**64
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9 % 2**64
    return (value ^ value >> 27) * 0x94d049bb133111eb % 2**64 >> 40 & MASK | FORCED
libc = ctypes.CDLL(None)
def set_priorities():
    threads = [(int(task.split('/')[-1]), 'archive' in read_text(f'/proc/{pid}/cmdline').split('\0')[:2] or read_text(task + '/comm').startswith(('background', 'index'))) for pid in list_children(root.value) for task in glob.glob(f'/proc/{pid}/task/*') if not read_text(task + '/comm').startswith(('bulk', 'comput'))]
    time.sleep(.5 - time.time() % .5)
    factors = get_factors(int(time.time() * 1000))
    for thread, is_background in threads:
        policy, niceness, slice_ns = ((3, 5, 20000000) if factors & 32 else (0, 0, 0)) if is_background else (0, 0, 300000 if factors & 16 else 0)
        libc.syscall(314, thread, struct.pack('IIQiIQQQ', 48, policy, 0, niceness, 0, slice_ns, 0, 0), 0)
def run_probe(name, function, interval, affinity):
    os.sched_setaffinity(0, affinity)
    samples = []
    while not stop.is_set():
        start = now(); value = function(); samples.append((start, now() - start, value))
        if interval: time.sleep(interval)
    pickle.dump(samples, open(f'{scratch}/{name}', 'wb'))
probes = dict(sync=(write_block, .01, cpus[-4:]), read=(read_block, .01, cpus[-4:]), timer=(sleep_briefly, 0, cpus[-4:]),
    servertimer=(sleep_briefly, 0, cpus[:8]), system=(sample_system, .05, cpus[-4:]), threads=(sample_threads, .15, cpus[-4:]))
if (MASK | FORCED) & 48: probes['priorities'] = (set_priorities, .4, cpus[-4:])
processes = [multiprocessing.Process(target=run_probe, args=(name, *rest)) for name, rest in probes.items()]
for process in processes: process.start()
trace = None
if os.environ.get('TRACE'):
    trace = subprocess.Popen(['taskset', '-c', str(cpus[-5]), 'perf', 'record', '-q', '-B', '-N', '-k', 'mono', '-a', '-m', '2048', '-e', 'block:block_rq_issue,block:block_rq_complete', '-o', scratch + '/perf'])
start_time = origin = now(); wall_offset = time.time() - now(); measured_from = start_time; measured_to = None; report = None
if mode == 'wave':
    command = subprocess.Popen([sys.argv[3] + '/tiermem-bench', 'wave', '--json', '--data-dir', directory + '/data', *sys.argv[4:]], stdout=open(scratch + '/report', 'w'), stderr=subprocess.PIPE, text=True)
    root.value = command.pid
    for line in command.stderr:
        if 'starting the wave' in line: origin = now()
        if 'warming up' in line: measured_from = now() + 3
        if 'verifying' in line: measured_to = now()
    command.wait()
    try: report = json.load(open(scratch + '/report'))
    except ValueError: print(line)
else:
    subprocess.run(sys.argv[3], shell=True, cwd=directory)
measured_to = measured_to or now()
stop.set()
for process in processes: process.join()
if trace: trace.send_signal(signal.SIGINT); trace.wait()
data = {name: pickle.load(open(f'{scratch}/{name}', 'rb')) for name in probes}
def select(name, start, end): return [s for s in data[name] if s[0] + s[1] >= start and s[0] <= end]
def get_quantile(name, start, end, quantile):
    values = sorted(s[1] for s in select(name, start, end)) or [0]
    return values[min(len(values) - 1, int(len(values) * quantile))] * 1e3 - (2 if 'timer' in name else 0)
def describe_system(start, end):
    samples = select('system', start - .06, end + .06)
    if len(samples) < 2: return '?'
    first, last = samples[0], samples[-1]
    return 'r%.0f w%.0f d%.0f steal%.1f idle%.1f' % tuple((last[2][k] - first[2][k]) / (last[0] - first[0]) for k in ('r', 'w', 'd', 'steal', 'idle')) + ' dirty%d' % max(s[2]['dirty'] for s in samples)
def describe_trace(start, end):
    text = subprocess.run(['perf', 'script', '-i', scratch + '/perf', '--time', f'{start - .2:.3f},{end + .2:.3f}', '-F', 'time,event,trace'], capture_output=True, text=True).stdout
    issued, finished = {}, []
    for line in text.splitlines():
        match = re.search(r'([\d.]+): +block:block_rq_(\w+): \S+ (\w+) .*?\(\) (\d+) \+ (\d+).*\[(.*)\]', line)
        if not match: continue
        key = (match[3][0], match[4] if match[5] != '0' else 0)
        if match[2] == 'issue': issued[key] = (float(match[1]), match[3], int(match[5]) // 2, match[6][:8])
        elif key in issued: finished.append((*issued.pop(key), float(match[1])))
    if len(finished) < 2: return 'no trace'
    gaps = [(b[4] - max(a[4], b[0]), b) for a, b in zip(finished, finished[1:])]
    by_kind = collections.Counter()
    for gap, request in gaps:
        if gap > .003: by_kind[request[1]] += gap
    slow = sorted(r for r in finished if r[4] - r[0] > .04)[:3]
    return 'gaps>3ms before ' + ' '.join('%s=%.0f' % (k, v * 1e3) for k, v in by_kind.most_common(3)) + ' max %.0f' % (max(gaps)[0] * 1e3) + ' first ' + ' '.join('%s/%dK/%s/%.0f' % (*r[1:4], (r[4] - r[0]) * 1e3) for r in slow)
output = ['== %s %.0fs, %.0f GB written since boot' % (label, now() - start_time, data['system'][-1][2]['w'] / 1e3)]
def describe_probes(start, end): return 'probe99 ' + '/'.join('%.1f' % get_quantile(n, start, end, .99) for n in ('sync', 'read', 'timer', 'servertimer'))
episodes = []
slow = [(s[0], s[0] + s[1]) for n in ('sync', 'read', 'timer', 'servertimer') for s in select(n, measured_from, measured_to) if s[1] > .04]
if report:
    r = report; after = origin + r['wave']['duration_s'] + r['reclamation_s']
    for key, start in (('quiet', origin - r['quiet']['duration_s']), ('wave', origin), ('quiet_after', after)):
        p = r[key]; end = start + p['duration_s']
        output.append('%s %.0fs rec %.2f/%.2f com %.2f/%.1f old %.1f cpu %.2f %s %s' % (key[0], p['duration_s'], p['recall']['p50_ms'], p['recall']['p99_ms'], p['commit']['p50_ms'], p['commit']['p99_ms'], p['month_old']['p99_ms'] or 0, p['node_cpu_cores'], describe_system(start, end), describe_probes(start, end)))
    archive = r['wave']['archive']
    output.append('ratio %.2f win %.2f com %.2f MB/s %.0f cost %.3f after %.0f gates %s err %d/%d req %s' % (r['wave_p99_ratio'], r['max_window_p99_ratio'], r['wave_commit_p99_ratio'], r['demotion_bytes_per_second'] / 1e6, r['cost_ratio'], r['reclamation_s'], r['gates_passed'], r['errors'], r['wrong_answers'], archive and '%.2f' % (archive['request_count'] / max(1, archive['pack_put_count']))))
    if r['node_failure']: output.append(str(list(r['node_failure'].values())))
    points = [t for t in r['timeline'] if t['time_s'] > -8][:55]
    for key in ('recall', 'commit'): output.append(key[:3] + ' from -8: ' + ' '.join('%.0f' % (t[key + '_p99_ms'] or 0) for t in points))
    for t in r['timeline']:
        end = origin + t['time_s']
        if (t['recall_p99_ms'] or 0) > 50 and end > measured_from + 2 and not any(a < end and b > end - 2.2 for a, b in slow): slow.append((end - 2.2, end))
else:
    output.append(describe_system(start_time, measured_to) + ' ' + describe_probes(start_time, measured_to))
for start, end in sorted(slow):
    if episodes and start < episodes[-1][1] + .5: episodes[-1][1] = max(end, episodes[-1][1])
    else: episodes.append([start, end])
output.append('episodes ' + ' '.join('%.0f+%.2f' % (a - origin, b - a) for a, b in episodes[:12]))
for start, end in sorted(episodes, key=lambda e: e[0] - e[1])[:2]:
    states = collections.Counter(x for s in select('threads', start, end) for x in s[2])
    output.append('@%.1f+%.2f max %s | %s | 2s before %s | %s | %s' % (start - origin, end - start, '/'.join('%.0f' % get_quantile(n, start, end, 1) for n in ('sync', 'read', 'timer', 'servertimer')), describe_system(start, end), describe_system(start - 2, start - .1).split(' steal')[0], ' '.join('%s*%d' % s for s in states.most_common(3)), describe_trace(start, min(end, start + 3)) if trace else ''))
if MASK and report:
    operations = collections.defaultdict(list)
    for line in open(scratch + '/operations'):
        kind, start, latency = line.split(); operations[kind].append((int(start), int(latency) / 1e3))
    def get_percentile(values, quantile): return sorted(values)[int(len(values) * quantile)] if values else 0
    polls = []
    for path in glob.glob(directory + '/data/*/*.log'):
        for line in open(path, errors='replace'):
            if line.startswith('POLL'):
                _, end, length, name = line.strip().split(' ', 3)
                names = re.findall(r'tiermem_\w+((?:::\w+)+)', name)
                polls.append((int(end), int(length) / 1e3, ':'.join(x[:7] for x in names[0].split('::')[-2:]) if names else name[:12]))
    wave_end = origin + r['wave']['duration_s']
    for name, start, end in (('q', origin - r['quiet']['duration_s'], origin), ('w', origin, wave_end), ('after', wave_end, measured_to)):
        start, end = (start + wall_offset) * 1e3, (end + wall_offset) * 1e3
        blocks = {kind: collections.defaultdict(list) for kind in ('Recall', 'Commit')}
        for kind in blocks:
            for time_ms, latency in operations[kind]:
                if start < time_ms < end and time_ms % 500 > 30: blocks[kind][time_ms // 500 * 500].append(latency)
        cells = []
        for bit, factor in enumerate(('noup', 'nodel', 'noidx', 'noread', 'slice', 'nice')):
            if MASK >> bit & 1 and (name == 'w' or bit > 3 or name == 'after' and bit in (1, 2)):
                values = {(kind, level): [x for block, v in blocks[kind].items() if get_factors(block) >> bit & 1 == level and max(v) < 60 for x in v] for kind in blocks for level in (0, 1)}
                cells.append(factor + ' %.2f>%.2f %.1f>%.1f c%.1f>%.1f' % tuple(get_percentile(values[kind, level], q) for kind, q in (('Recall', .9), ('Recall', .99), ('Commit', .99)) for level in (0, 1)))
        sums, counts = collections.Counter(), collections.Counter()
        for time_ms, length, task in polls:
            if start < time_ms < end and length > 2: sums[task] += length; counts[task] += 1
        output.append(name + ': ' + '; '.join(cells) + ' | ' + ' '.join('%s %.0f/%.1f' % (task, total / (end - start) * 1e3, total / counts[task]) for task, total in sums.most_common(5)))
    output = [x for x in output if not x.startswith(('@', 'com from'))] + [x for x in output if x.startswith('@')]
warnings = collections.Counter(re.sub(r'\d+', '', line.split('WARN')[1].split(': ', 1)[-1])[:45].strip() for path in glob.glob(directory + '/data/*.log') + glob.glob(directory + '/data/*/*.log') for line in open(path, errors='replace') if 'WARN' in line)
output.append(str(warnings.most_common(2)))
print('\n'.join(output)[:int(os.environ.get('OUTPUT_LIMIT', 1990))])
shutil.rmtree(directory); shutil.rmtree(scratch)
