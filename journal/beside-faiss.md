# Beside Faiss

The goal is a day's load and list in half of the time that Faiss needs for a proven one, on pooled data and the same cores. **It is missed: we take 1.3 to 1.7 times as long.**

    aloof bench payments --records 5000000 --banks 4 --nodes 1 --seed 71 --steps warm,day,night:2 --per-bank 0
    env/bin/python journal/beside-faiss.py ./aloof 5000000 4 71 2

Faiss has an IVF index of 8,192 flat lists, found through HNSW. One probe bounds every arrival, and the highest get 4, 16 and 160. Its proof searches those by brute force until the top 1,000 bounds are exact. Without it they get 768 probes. It holds everything in memory, saves nothing and measures in float32.

One run each, not in turn, on four cores of a Zen 5. The machine's load was about 100 for ours and 30 to 50 for Faiss's, which favors Faiss by an unknown amount.

| Seconds on nights 2 and 3, with about 59,000 arrivals | `aloof` | Faiss 1.7.4 |
|---|---|---|
| Load and expiry | 6.7; 7.1 | 0.2; 0.3 |
| The day's list, proven | 4.4; 5.3, beside the full list | 8.3; 6.9 |
| **Both** | **11.1; 12.4** | **8.6; 7.2** |
| The same 1,000 records without a proof | | 5.2; 5.3 |

Both found the cut-offs 233.2 and 242.4. The lists were not compared entry by entry.
Our load and expiry are eight commands, and the nodes use only 3 CPU seconds for them. So at this size the commands' starts are probably most of the gap. The aim was set for 20 million records, which we didn't run.

## Mistakes in timing Faiss

- conda-forge's 1.10.0 didn't start with its default MKL, and its OpenBLAS build has no AVX2. So we took 1.7.4.
- With OpenBLAS's own threads beside OpenMP's, the proof took 85 to 96 s. Use its OpenMP build.
- The deep probes' setting of HNSW stayed on for the next load, which then took 16 s.
