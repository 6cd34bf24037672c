"""Prints, for each kind of step in a driver's log, its invocations by reason, and when they began and ended."""
import collections, datetime, re, sys
rows, zero = {}, None
for line in open(sys.argv[1]):
    try:
        t = datetime.datetime.fromisoformat(line[:26]).timestamp()
    except ValueError:
        continue
    zero = zero or t
    if m := re.search(r"invoking ticket=(\S+) kind=(\w+) pass=(\d).*cells: (\d+)\.\.(\d+).*reason=(\w)", line):
        rows[m[1]] = dict(k=m[2][0] + m[3], n=int(m[5]) - int(m[4]), r=m[6], s=t - zero, e=0, x=[])
    elif m := re.search(r"replied ticket=(\S+) .* done=[1-9]", line):
        rows[m[1]]["e"] = t - zero
    elif (m := re.search(r"(slow|silent|overdue|shortening|raised)[a-z ]* ticket=(\S+)", line)) and m[2] in rows:
        rows[m[2]]["x"].append((m[1][:2], t - zero))
q = lambda v: "/".join("%.0f" % sorted(v)[int((len(v) - 1) * p)] for p in (0.05, 0.5, 0.95, 1)) if v else ""
for kind in dict.fromkeys(r["k"] for r in rows.values()):
    rs = [r for r in rows.values() if r["k"] == kind]
    for why in dict.fromkeys(r["r"] for r in rs) if kind[0] in "SM" else "F":
        v = [r for r in rs if r["r"] == why]
        print(kind, why, len(v), "n" + q([r["n"] for r in v]), "s" + q([r["s"] for r in v]), "e" + q([r["e"] for r in v if r["e"]]))
    x = collections.defaultdict(list)
    for r in rs:
        for what, t in r["x"]:
            x[what].append(t)
    print(*(f"{k}{len(v)}@{q(v)}" for k, v in x.items()))
