#!/usr/bin/env python3
"""THROWAWAY: trial.py PROGRAM MACHINES SHIPMENTS RATE SECONDS VARIANT...; variants take turns at the ends of joins."""
import array, collections, json, mmap, os, random, struct, subprocess as sp, sys, time
from pathlib import Path
prog, machines, ships, rate, seconds, *variants = sys.argv[1:]
T0 = time.monotonic(); N = int(machines); seconds = int(seconds)
cpu = next(l for l in open('/proc/cpuinfo') if 'model name' in l).split(':')[1].strip()
rate = rate.split('/')[-1 if 'AMD' in cpu else 0]
K = 'turn target budget window own burst noyield noseats fair unsent room pcore psess ration twice old b c d e f'.split()
SETS = dict(L='budget=450000,window=300000', R='turn=100000', G='gbit', D='unsent=4000000,room=12000000')
path = f'/tmp/knobs{os.getpid()}'; open(path, 'wb').write(bytes(65536)); os.environ['KNOBS'] = path
f = open(path, 'r+b'); m = mmap.mmap(f.fileno(), 65536)
L = [prog, 'lab', '--name', 'w3']
lab = lambda *w: sp.run(L + list(w), stdout=sp.PIPE, text=True).stdout
word = lambda at: struct.unpack_from('Q', m, 8 * at)[0]
def tasks():
    for n, pid in enumerate(pids + [gen]):
        for t in Path(f'/proc/{pid}/task').glob('*'):
            try: yield n, int(t.name), (t / 'comm').read_text().strip() if n < N else 'gen', t
            except OSError: pass
def snap():
    c = collections.Counter(dict(enumerate(array.array('Q', m[:]))))
    for n, tid, name, t in known:
        try: r, w, _ = map(int, (t / 'schedstat').read_text().split())
        except OSError: continue
        c[name] += r / 1e9; c[name + '+'] += w / 1e9
    c['idle'] = int(open('/proc/stat').readline().split()[4]) / 100; c['t'] = time.monotonic()
    c['tx'] = sum(int(l.split()[9]) for p in pids for l in open(f'/proc/{p}/net/dev') if 'eth0' in l)
    return c
state = dict(shape=(), cores=0, nice=0)
def apply(v):
    s = {k: int(x or 1) for k, _, x in (o.partition('=') for o in ','.join(SETS.get(o, o) for o in v.split(',')).split(',') if o != 'base')}
    c = s.get('cores', 0); s['noseats'] = c
    m[:8 * len(K)] = struct.pack(f'{len(K)}Q', *(s.get(k, 0) for k in K))
    shape = ('--rate', '10gbit') if 'gbit' in s else ('--machines', machines, '--jitter', '20ms') if 'jitter' in s else ()
    if shape != state['shape']: lab('shape', *(shape or [w for w in state['shape'][:2] if 'jitter' in str(state['shape'])]))
    nice, nth = s.get('nice', 0), 0
    for n, tid, name, t in tasks() if c or state['cores'] or nice != state['nice'] else ():
        seat = 2 * ((n + 1) % 8); al = set(range(32)); bg = name == 'background'; nth += bg
        seated = {'core': {seat}, 'sessions': {seat + 1}}.get(name)
        rest = set(range(16, 32))
        want = {0: al, 1: set(range(24, 32)) if bg else set(range(24)), 2: seated or (al if name == 'gen' else rest), 3: seated or ({nth % 32} if bg else al if name == 'gen' else rest), 4: al,
                6: seated or (al if name == 'gen' else rest | set(range(1, 16, 2)) if bg else rest), 5: seated or ({16 + nth % 16} if bg else al if name == 'gen' else rest)}[c]
        if c == 0 and name != 'gen' and N == 8: want = seated or (al if bg else rest)
        try:
            os.sched_setaffinity(tid, want)
            if bg and nice != state['nice']:
                os.sched_setscheduler(tid, os.SCHED_BATCH if nice else os.SCHED_IDLE, os.sched_param(0)); os.setpriority(os.PRIO_PROCESS, tid, nice)
        except OSError: pass
    state.update(shape=shape, cores=c, nice=nice)
ends = []
def join():
    n = word(100)
    while word(100) == n and bench.poll() is None: time.sleep(.005)
    ends.append(time.monotonic())
try:
    lab('up', '--machines', machines, '--rate', os.environ.get('LINK', '1gbit'), *(['--', '--memory-mib', '512'] if N > 8 else []))
    pids = [int(p.split(',')[0]) for p in lab('status').split(', pid ')[1:]]
    B = L + ['exec', '--', prog, 'bench', 'main-job', '--json', '--url', ','.join(lab('urls').split())]
    bench = sp.Popen(B + f'--shipments {ships} --rate {rate} --seconds {seconds} --warmup 3'.split() + (['--threads', '2', '--connections', '480'] if N > 8 else []), stdout=open(path + '.json', 'w'))
    while not sum(array.array('Q', m[32768:])) and bench.poll() is None: time.sleep(.1)
    print('load', round(time.monotonic() - T0), end=' ')
    end = time.monotonic() + seconds - .5; gen = bench.pid
    time.sleep(min(10, seconds / 10)); join()
    known = [t for t in tasks() if t[2] in ('background', 'core', 'sessions', 'reserve')]; join()
    sums, times, p99s = collections.defaultdict(collections.Counter), collections.defaultdict(list), collections.defaultdict(list)
    def q(c, p):
        total, run = sum(c[a] for a in range(4096, 8192)), 0
        for a in range(4096, 8192):
            run += c[a]
            if run >= p * total: return (a - 4095) / 2
    while time.monotonic() < end and bench.poll() is None:
        for v in random.sample(variants, len(variants)):
            # A backlog must not be charged to the next variant.
            apply(v)
            if N > 8: time.sleep(1.5); join()
            a = snap(); [join() for _ in range(3 if N > 8 else 1)]; b = snap()
            if b['t'] > end: break
            b.subtract(a); sums[v].update(b); times[v].append(ends[-1] - ends[-2]); p99s[v].append(q(b, .99))
            if q(b, .9) > 100:
                apply('turn=1'); join()
    apply('base'); bench.wait()
    med = lambda x: sorted(x)[len(x) // 2]
    print(cpu, rate)
    for v in variants:
        if not times[v]: continue
        c = sums[v]; t = c['t']; F = lambda k, ns=range(1, N + 1): sum(c[128 + 32 * n + k] for n in ns) / max(1, sum(c[128 + 32 * n] for n in ns))
        side = lambda o: f"{F(o)/1e3:.0f} {F(o+1)/1e3:.0f} {F(o+2):.0f} {F(o+3)/1e3:.0f} {F(o+4)*100:.0f} {F(o+5)*100:.0f}"
        print(f"{v}: {len(times[v])} {med(times[v]):.2f}({min(times[v]):.2f}-{max(times[v]):.2f}) {q(c,.5):.0f} {med(p99s[v]):.0f}|{c['tx']/t/N/1e6:.0f} {(c['background']+c['reserve'])/t:.1f}+{c['background+']/t:.0f} {c['core']/t:.1f} {c['idle']/t:.1f}|{F(1):.0f};{side(2)};{side(8)};{min(F(9,[n]) for n in range(1,N+1))/1e3:.0f}")
    r = json.load(open(path + '.json')); t = r['trials'][0]
    print(round(t['updates_per_second']), 'alone', r['joins_alone']['seconds'], 'renewals', t['renewals']['p99_ms'], 'wrong', r['wrong_answers'], 'rc', bench.returncode)
finally:
    lab('down')
