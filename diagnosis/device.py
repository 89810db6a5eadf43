"""Measures small synced writes beside variants of the archive's writes."""
import json, os, shutil, subprocess, sys
variants = dict(none=None, new='', old='--overwrite=1 --size=200M --time_based', k64='--bs=64k', m1='--bs=1m', one='--numjobs=1 --rate=180m', synced='--fdatasync=1', idle='--prioclass=3', falloc='--fallocate=native')
os.makedirs('fio', exist_ok=True)
for index, name in enumerate(sys.argv[2:]):
    command = f'fio --output-format=json --directory=fio --direct=1 --refill_buffers --runtime={sys.argv[1]} --group_reporting --name=f --numjobs=10 --size=128M --overwrite=1 --time_based --rw=write --bs=32k --sync=dsync --rate_iops=600 --rate_process=poisson'
    if name != 'none': command += f' --name=b{index} --new_group --numjobs=5 --size=4G --fallocate=truncate --rw=write --bs=256k --rate=36m {variants[name]}'
    jobs = json.loads(subprocess.run(command.split(), capture_output=True, text=True).stdout)['jobs']
    print(name, *['%.0fMB/s ' % (j['write']['bw'] / 977) + '/'.join('%.1f' % (j['write']['clat_ns']['percentile'][p] / 1e6) for p in ('50.000000', '99.000000', '99.900000', '99.990000')) for j in jobs], flush=True)
shutil.rmtree('fio')
