"""Runs a wave beside a block trace, and prints a summary. Usage: observe.py BINARY_DIRECTORY ARGUMENTS..."""
import collections, datetime, glob, json, os, re, shutil, signal, subprocess, sys, tempfile, time
now = time.monotonic
directory = tempfile.mkdtemp(dir='.'); scratch = tempfile.mkdtemp(dir='/dev/shm')
start_time = now(); trace = None; archive_pid = 0
command = subprocess.Popen([sys.argv[1] + '/tiermem-bench', 'wave', '--json', '--data-dir', directory + '/data', *sys.argv[2:]], stdout=open(scratch + '/report', 'w'), stderr=subprocess.PIPE, text=True)
for line in command.stderr:
    if 'starting the wave' in line: origin, wall_origin = now(), time.time()
    if 'warming up' in line:
        for pid in [c for path in glob.glob(f'/proc/{command.pid}/task/*/children') for c in open(path).read().split()]:
            if os.environ.get('IDLE') and 'archive' in open(f'/proc/{pid}/cmdline').read().split('\0')[:2]:
                subprocess.run(['ionice', '-t', '-c3', '-p', *os.listdir(f'/proc/{pid}/task')]); print('idle')
        if os.environ.get('TRACE'):
            trace = subprocess.Popen(['taskset', '-c', '29', 'perf', 'record', '-q', '-B', '-N', '-k', 'mono', '-a', '-m', '2048', '-e', 'block:block_rq_issue,block:block_rq_complete', '-o', scratch + '/perf'])
    if 'quiet period after' in line and trace: trace.send_signal(signal.SIGINT)
command.wait()
try: r = json.load(open(scratch + '/report'))
except ValueError: print(line); shutil.rmtree(directory); sys.exit()
print('%.0fs' % (now() - start_time))
for key in ('quiet', 'wave', 'quiet_after'):
    p = r[key]
    print('%s %.0fs rec %.1f/%.1f com %.1f/%.1f old %.1f cpu %.1f probe %.1f/%.0f' % (key[0], p['duration_s'], p['recall']['p50_ms'], p['recall']['p99_ms'], p['commit']['p50_ms'], p['commit']['p99_ms'], p['month_old']['p99_ms'] or 0, p['node_cpu_cores'], p['disk_read']['p99_ms'], p['disk_read']['max_ms']), 'rwd', *['%.0f' % (v / 1e6) for v in list(p['device'].values())[:3]])
print('ratio %.2f win %.2f com %.2f MB/s %.0f cost %.3f after %.0f gates %s err %d/%d' % (r['wave_p99_ratio'], r['max_window_p99_ratio'], r['wave_commit_p99_ratio'], r['demotion_bytes_per_second'] / 1e6, r['cost_ratio'], r['reclamation_s'], r['gates_passed'], r['errors'], r['wrong_answers']))
print('win', *['%.1f' % x for x in r['window_p99_ratios']])
if r['node_failure']: print(*[round(v, 1) if isinstance(v, float) else v for v in r['node_failure'].values()])
wave_s = r['wave']['duration_s']
points = [t for t in r['timeline'] if -6 < t['time_s'] < wave_s + r['reclamation_s'] + 2][:48]
print('from %.0f' % points[0]['time_s'])
for key in ('recall', 'commit'): print(key[:3], *['%.0f' % (t[key + '_p99_ms'] or 0) for t in points])
uploaded = [t['pack_bytes'] for t in points]
for key in ('written', 'discarded'): print(key[0] + '/10', *['%.0f' % (t['device'][key + '_bytes_per_second'] / 1e7) for t in points])
lines = [line for path in glob.glob(directory + '/data/*/*.log') for line in open(path, errors='replace')]
limits = sorted((datetime.datetime.fromisoformat(re.search(r'\d{4}-\S+?Z', l)[0].replace('Z', '+00:00')).timestamp() - wall_origin, int(re.search(r'second\D*=(\d+)', l)[1]) / 1e6, 't' * ('true' in l)) for l in lines if 'congestion limits' in l)
print('limits', *['%.0f:%.0f%s' % x for x in limits if x[0] > -20][:24])
print(*collections.Counter(re.sub(r'\d+', '', l.split('WARN')[1].split(': ', 1)[-1])[:35].strip() for l in lines if 'WARN' in l).most_common(1))
def get_time(line): return datetime.datetime.fromisoformat(re.search(r'\d{4}-\S+?Z', line)[0].replace('Z', '+00:00')).timestamp() - wall_origin
rows = [(get_time(l), *map(float, l.split('LAG ')[1].split()[:4])) for l in lines if 'LAG ' in l]
for index, name, scale in ((1, 'stall%', 100), (2, 'lag', 1), (3, 'rate*10', 10), (4, 'nodes', 5)):
    groups = [[x[index] for x in rows if t['time_s'] - 2 < x[0] < t['time_s']] or [0] for t in points]
    print(name, *['%.0f' % (sum(g) / len(g) * scale) for g in groups])
print('overload', *['%.0f' % get_time(l) for l in lines if 'archive is overloaded' in l][:12])
if trace:
    trace.wait()
    script = subprocess.Popen(['perf', 'script', '-i', scratch + '/perf', '--time', f'{origin - 8:.3f},{origin + wave_s + 6:.3f}', '-F', 'time,event,trace'], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    pending, last = {}, 0
    totals = collections.defaultdict(lambda: collections.defaultdict(lambda: [0, 0, 0, 0]))
    gaps = collections.defaultdict(collections.Counter); seconds = collections.Counter()
    for line in script.stdout:
        f = line.split(); t = float(f[0][:-1]); index = f.index('+'); kib = int(f[index + 1]) // 2
        key = f[index - 1] if kib else 'F'
        if not kib and f[3][0] != 'F': continue
        if 'issue' in f[1]:
            if not pending: last = t
            pending[key] = f[3][0] + ('M' if 'M' in f[3] else '' if kib < 200 or f[3][0] == 'D' else '256' if kib <= 264 else 'big')
        elif key in pending:
            kind = pending.pop(key); period = 'q' if t < origin else 'w' if t < origin + wave_s else 'r'
            gap, last = (t - last) * 1e3, t
            row = totals[period][kind]; row[0] += 1; row[1] += kib / 977; row[2] += gap
            if gap > 2: row[3] += gap; gaps[period][min(int(gap).bit_length(), 6)] += 1; seconds[int(t - origin + 8) // 2] += gap
    print('n/MB/busy/stall')
    for period, duration in (('q', 8), ('w', wave_s), ('r', 6)):
        print(period, *[k + ' ' + '/'.join('%.0f' % (x / duration) for x in v) for k, v in sorted(totals[period].items()) if v[2] > duration], [gaps[period][i] for i in range(2, 7)])
    print('stall', *['%.0f' % (seconds[i] / 2) for i in range(1, int(wave_s + 14) // 2)])
shutil.rmtree(directory); shutil.rmtree(scratch)
