"""Times Faiss on the pooled nights of `aloof bench payments`. See beside-faiss.md.

    micromamba create -p env -c conda-forge 'faiss=1.7.4=*_cpu' 'numpy<2' pyarrow \\
        'libblas=*=*openblas' 'libopenblas=*=*openmp*'
    env/bin/python beside-faiss.py ALOOF RECORDS BANKS SEED NIGHTS

It holds everything in memory, saves nothing, and measures in float32.
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

import faiss
import numpy as np
import pyarrow.parquet as parquet

FEATURES, TOP, K = 40, 1000, 50
DAY_MILLIS = 86_400_000
RECORDS_A_LIST = 610

# After one probe for every arrival: so many probes for so many of the highest bounds.
LADDER = [(4, 16 * TOP), (16, 6 * TOP), (160, 2 * TOP)]
UNPROVEN_PROBES = 768


def arrivals(aloof, records, banks, seed, night):
    """All banks' new records in the order of their times, and their days."""
    with tempfile.TemporaryDirectory() as folder:
        options = f"--records {records} --banks {banks} --seed {seed} --night {night}".split()
        command = [aloof, "generate", "payments", *options, "--arrivals", "--times"]
        subprocess.run([*command, "--out", f"{folder}/night"], check=True, capture_output=True)
        table = parquet.read_table([str(file) for file in Path(folder).rglob("*.parquet")])
    millis = table["time"].to_numpy().astype("datetime64[ms]").astype(np.int64)
    order = np.argsort(millis)
    rows = np.empty((len(order), FEATURES), np.float32)
    for f in range(FEATURES):
        rows[:, f] = table[f"f{f}"].to_numpy()[order]
    return rows, millis[order] // DAY_MILLIS


def build(rows):
    lists = 2 ** round(np.log2(len(rows) / RECORDS_A_LIST))
    index = faiss.index_factory(FEATURES, f"IVF{lists}_HNSW32,Flat")
    index.cp.niter = 10
    index.train(rows[:: max(1, len(rows) // (40 * lists))])
    index.add(rows)
    return index


def scores(squares):
    """The first neighbor is the record itself. A missing one is as far as float32 goes."""
    return np.sqrt(np.maximum(squares[:, 1:], 0), dtype=np.float64).sum(axis=1)


def set_probes(index, probes):
    index.nprobe = probes
    faiss.downcast_index(index.quantizer).hnsw.efSearch = max(16, probes)


def probe(index, rows, probes):
    set_probes(index, probes)
    return scores(index.search(rows, K + 1)[0])


def highest(bounds, count):
    return np.argsort(-bounds)[:count]


def climb(index, day):
    bounds = probe(index, day, 1)
    for probes, count in LADDER:
        some = highest(bounds, count)
        bounds[some] = np.minimum(bounds[some], probe(index, day[some], probes))
    return bounds


def settle(bounds, measure):
    """Measures the highest bounds until all that are listed have been. Returns the list."""
    bounds = bounds.copy()
    measured = np.zeros(len(bounds), bool)
    while not measured[highest(bounds, TOP)].all():
        some = highest(bounds, TOP + TOP // 20)
        some = some[~measured[some]]
        bounds[some] = np.minimum(bounds[some], measure(some))
        measured[some] = True
    listed = highest(bounds, TOP)
    return listed, bounds[listed[-1]]


def timed(work):
    start = time.perf_counter()
    return work(), time.perf_counter() - start


def night(index, pool, first, end, day):
    """The pool's rows from first to end stay, and the day's follow them."""

    def load():
        set_probes(index, 1)
        index.remove_ids(faiss.IDSelectorRange(0, first))
        index.add_with_ids(day, np.arange(end, end + len(day)))

    live = pool[first : end + len(day)]
    _, loading = timed(load)
    bounds, climbing = timed(lambda: climb(index, day))
    (proven, cutoff), proving = timed(
        lambda: settle(bounds, lambda some: scores(faiss.knn(day[some], live, K + 1)[0]))
    )
    (likely, _), guessing = timed(
        lambda: settle(bounds, lambda some: probe(index, day[some], UNPROVEN_PROBES))
    )
    print(
        f"{len(day):,} arrivals among {len(live):,}: load {loading:.2f} s,"
        f" proven {climbing + proving:.2f} s with a cut-off of {cutoff:.3f},"
        f" unproven {climbing + guessing:.2f} s with {len(set(proven) & set(likely))} of those",
        flush=True,
    )


def main(aloof, records, banks, seed, nights):
    parts = [arrivals(aloof, records, banks, seed, n) for n in range(1, int(nights) + 2)]
    ends = np.cumsum([len(rows) for rows, _ in parts])
    pool, days = (np.concatenate(column) for column in zip(*parts))
    del parts
    index, seconds = timed(lambda: build(pool[: ends[0]]))
    print(f"Faiss {faiss.__version__} built {index.nlist} lists in {seconds:.0f} s", flush=True)
    for n in range(1, len(ends)):
        first = int(np.searchsorted(days, days[0] + n))
        night(index, pool, first, int(ends[n - 1]), pool[ends[n - 1] : ends[n]])


if __name__ == "__main__":
    main(*sys.argv[1:])
