import json,sys
r=json.load(open(sys.argv[1]))
def dev(d): return '' if not d else 'r%.0f w%.0f d%.0f q%.0f f%.0f'%(d['read_bytes_per_second']/1e6,d['written_bytes_per_second']/1e6,d['discarded_bytes_per_second']/1e6,d['requests_per_second'],d['flushes_per_second'])
if len(sys.argv)>2:
  for t in r['timeline']: print('%5.0f rec %.1f %5.1f com %.1f %6.1f'%(t['time_s'],t['recall_p50_ms'],t['recall_p99_ms'],t['commit_p50_ms'],t['commit_p99_ms']),dev(t['device']),'warm %.2f seg %.2f'%(t['warm_bytes']/1e9,t['segment_bytes']/1e9))
for k in('quiet','wave','quiet_after'):
    p=r[k];print(k,'%.0fs rec %.2f/%.2f com %.2f/%.1f old %s cpu %.2f'%(p['duration_s'],p['recall']['p50_ms'],p['recall']['p99_ms'],p['commit']['p50_ms'],p['commit']['p99_ms'],p['month_old']['p99_ms'],p['node_cpu_cores']),dev(p.get('device')))
print('ratio %.2f'%r['wave_p99_ratio'],'win',*['%.2f'%x for x in r['window_p99_ratios']],'MB/s %.0f cost %.3f recl %.0f'%(r['demotion_bytes_per_second']/1e6,r['cost_ratio'],r['reclamation_s']),r['gates_passed'],r['errors'],r['wrong_answers'],r['wave'].get('archive'))
T=[t for t in r['timeline'] if t['time_s']>-10]
for n,f in[('t',lambda t:t['time_s']),('rec*10',lambda t:t['recall_p99_ms']*10),('com',lambda t:t['commit_p99_ms'])]+[(k[0],lambda t,k=k:t['device'][k+'_bytes_per_second']/1e6) for k in('read','written','discarded')]+[('warm',lambda t:t['warm_bytes']/1e7)]: print(n,*['%.0f'%f(t) for t in T])
