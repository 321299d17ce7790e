"""How long each write's last byte waited in the sender's kernel, from the shim's and the wire's logs."""
import sys, glob, bisect, collections
d = sys.argv[1]; begin, end = map(float, open(f"{d}/span").read().split())
first, left = {}, collections.defaultdict(lambda: ([0], [0]))
for l in open(f"{d}/wire"):
    w = l.split()
    if len(w) < 6: continue
    k = w[1], w[2]
    if w[5] != "0": first[k] = int(w[3]) + 1; continue
    if k not in first: continue
    e = (int(w[3]) + int(w[4]) - first[k]) % 2**32
    if e > left[k][0][-1]: left[k][0].append(e); left[k][1].append(float(w[0]))
rows, second = [], collections.defaultdict(list)
for f in glob.glob(f"{d}/writes-*"):
    total, seen = collections.Counter(), collections.defaultdict(list)
    for l in open(f):
        t, a, b, n = l.split(); k = a, b; total[k] += int(n); i = bisect.bisect_left(left[k][0], total[k])
        if i < len(left[k][0]): second[int(float(t)-begin+6)].append((int(n), (left[k][1][i] - float(t)) * 1e3))
        if begin < float(t) < end and i < len(left[k][0]): seen[k].append((int(n), (left[k][1][i] - float(t)) * 1e3))
    rows += [(sum(n for n, _ in v), f.split("-")[-1], k, v) for k, v in seen.items()]
def show(name, v):
    s, h = sorted(n for n, _ in v), sorted(x for _, x in v); q = lambda a, p: a[int(len(a) * p)]
    print(f"{name:22} {sum(s)/(end-begin)/1e3:6.0f} kB/s {len(v)/(end-begin):5.0f} writes/s size p50 {q(s,.5)} p90 {q(s,.9)} max {s[-1]}; held>5ms {sum(x>5 for x in h)/len(h):.1%} of writes, {sum(n for n,x in v if x>5)/sum(s):.1%} of bytes; ms mean {sum(h)/len(h):.1f} p90 {q(h,.9):.0f} p99 {q(h,.99):.0f}")
rows.sort(reverse=True)
owner = {k: int(p) for _, p, k, _ in rows}
kinds = collections.defaultdict(list)
for _, p, k, v in rows:
    p, q = int(p), owner.get(k[::-1], -9)
    kinds["other group" if p // 4 != q // 4 else "mate, in every round" if len(v) > 10 * (end - begin) else "mate, seldom (spare)"] += v
for name, v in kinds.items(): show(name, v)
print("bytes held, by second of the trace:", *[f"{sum(n for n,x in v if x>5)/sum(n for n,_ in v):.0%}" for t,v in sorted(second.items()) if t>=0 and t<end-begin+6])
