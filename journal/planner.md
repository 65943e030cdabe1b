# One rule for the optional steps

## The problem

The old ladder had a threshold or a switch for each optional step, fitted to the workloads of its day. On `niches` every one was wrong: probes that
settle nine of ten `cards` records settle no member of a niche.

## The rule

A record takes a step if the step's cost for each record that it settles is under the cost of the next step that would be taken. The share that a step
settles is measured in the run, in 13 classes by how far a bound is from the floor. One skipped record in 64 is tried anyway, so that the plan can change its mind.

| Option for the costs | Verdict |
|---|---|
| Time each step | Not built. A busy or freshly started machine would change the plan, and with it which records leave |
| **Count the work, at fixed prices** | Chosen. The same snapshot disclosed the same number of records in repeated cold runs |

## The prices are estimates

A call is 400 µs, a query 10 µs, a cell 1.5 µs and a row of an exact search 0.6 ns. They were read off profiles on a busy machine, not measured one by one. On one-core
machines a probe of five cells in a batch of a few hundred took about 100 µs, not 18, since few queries share each block that is read. Only ratios matter, and we have not tested how
much the plans depend on them. A disclosure is priced at 100 exact searches at home, which is a choice and not a measurement.

## Few banks first

On a million `uniform` records, asking three banks before the others left disclosure at 150,077 and cut the traffic from 655 to 536 MB and the probes' CPU by 23%. It is one more
optional step. The saving stops there because every bank still receives every candidate. Sending a candidate only to the banks that are asked would save more, but
foreign candidates settle 40% of what would otherwise leave on that data, so we reasoned that disclosure would rise by half, and didn't build it.

## What it got wrong

The classes don't tell a tight group's nominee from a lone record with the same bound. In banks of 15, nominees got exact searches on the strength of what those
did for lone records. [They are now left out by rule](large-banks.md).
