package aloof.solve.region;

import aloof.solve.protocol.Tallies;

/** Where an open record's bound came from. */
enum Rung {
  NODE("own node"),
  GROUP("own group"),
  BANK("own bank"),
  EXACT("own bank, exact"),
  FOREIGN(Tallies.FOREIGN),
  TRIANGLE(Tallies.TRIANGLE);

  final String label;

  Rung(String label) {
    this.label = label;
  }
}
