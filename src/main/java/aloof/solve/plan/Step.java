package aloof.solve.plan;

/** The steps that a run may leave out. Within each block, a step is followed by stronger ones. */
public enum Step {
  // A shard, before it sets a record aside for its region.
  NEAR_CELLS,
  OWN_NODE,

  // A region, before it probes all of the bank's nodes.
  FEW_NODES,
  MORE_NODES,
  MANY_NODES,

  // A region, before it offers a record.
  DEEP_PROBE,

  EXACT_AT_HOME,

  // The coordinator, before it scores a candidate exactly.
  DEEP_PROBE_OF_ALL,

  // A region, before any search.
  JOIN_GROUP,
  FIND_GROUP,

  MEET_CANDIDATES,

  // The coordinator, before it probes all banks.
  FEW_BANKS
}
