"""Runs `./aloof bench ARGS` and prints its figures, with the coordinators' CPU, which it lacks.

See against-0.6.0.md. Linux only.
"""

import bisect
import collections
import datetime
import hashlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def coordinators():
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            line = (process / "cmdline").read_bytes()
        except OSError:
            continue
        if b"aloof.jar\0coordinator\0" in line and os.getcwdb() + b"/" in line:
            found.append(process)
    return found


def cpu_seconds(process):
    fields = (process / "stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def sample(bench):
    """The times, and the three coordinators' CPU seconds by then, until the bench ends."""
    samples, watched = [], []
    while bench.poll() is None:
        try:
            if len(watched) == 3:
                samples.append((time.time(), sum(map(cpu_seconds, watched))))
            else:
                time.sleep(1)
                watched = coordinators()
        except OSError:
            watched = []
        time.sleep(0.02)
    return samples


def cpu_during(samples, runs):
    def at(field, pick):
        when = pick(datetime.datetime.fromisoformat(run[field]).timestamp() for run in runs)
        return samples[bisect.bisect(samples, (when,))][1]

    return at("endedAt", max) - at("requestedAt", min)


def digest(run):
    """Covers the banks' own lists too."""
    own = {bank: [(e["id"], e["score"]) for e in rows] for bank, rows in run.get("ownLists", {}).items()}
    lists = json.dumps([run["digest"], own], sort_keys=True)
    return hashlib.sha256(lists.encode()).hexdigest()[:8]


def summed(entries):
    totals = collections.Counter()
    for entry in entries:
        totals[entry["name"]] += entry["seconds"]
    return ", ".join(f"{name} {s:.2f}" for name, s in totals.items() if s >= 0.05)


def report(steps, samples):
    print("step seconds nodeCPU coordinatorCPU MB records | seconds waves records digest")
    for step in steps:
        runs = list(step.get("lists", {"": step}).values())
        print(
            f"{step['step']} {step['seconds']:.2f} {step['nodeCpuSeconds']:.1f}",
            f"{cpu_during(samples, runs):.2f} {step['crossSiteBytes'] / 1e6:.1f}",
            step["disclosedRecords"],
            *(f"| {r['seconds']:.2f} {r['rounds']} {r['disclosedRecords']} {digest(r)}" for r in runs),
            *(f"{name} {step[name + 'Seconds']:.1f}" for name in ("night", "backgroundCpu") if name + "Seconds" in step),
        )
    for run in runs:
        print(run["step"], "phases:", summed(run["phases"]))
        print(run["step"], "CPU:", summed(run["rungs"]))


with tempfile.TemporaryDirectory() as scratch:
    out = Path(scratch, "out")
    bench = subprocess.Popen(["./aloof", "bench", *sys.argv[1:], "--out", out])
    samples = sample(bench)
    if bench.returncode:
        sys.exit(bench.returncode)
    files = sorted(out.glob("*/step-*.json"), key=lambda file: int(file.stem[5:]))
    report([json.loads(file.read_text()) for file in files], samples)
