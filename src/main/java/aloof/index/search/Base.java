package aloof.index.search;

import aloof.index.build.ArrayReader;
import aloof.index.build.ArrayWriter;
import aloof.index.build.Blocks;
import aloof.index.build.RowNumbering;
import aloof.index.build.Segment;
import aloof.index.build.Tree;
import java.util.Set;

/**
 * The part of an index that outlasts its snapshot, and that may be stored.
 *
 * @param tree places later records too
 * @param segment the records that it was built from
 */
public record Base(Findings findings, Tree tree, Segment segment) {
  public double[] scales() {
    return tree.shape().frame().scales;
  }

  /** The names of the pieces whose records it describes. */
  public Set<String> pieces() {
    return findings.numbering().namesOf(segment.refs());
  }

  /** The same, with a copy of its blocks. */
  public Base in(Blocks copy) {
    return new Base(findings, tree, segment.in(copy));
  }

  /** Writes all but the blocks and the neighbors that searches have found. */
  public void write(ArrayWriter out) {
    tree.write(out);
    segment.write(out);
    findings.numbering().write(out);
  }

  /** Rises whenever {@link #writeNeighbors} may have something new. */
  public long neighborChanges() {
    return findings.memory().changes() + findings.leases().changes();
  }

  /** Writes which of its records have been found near which, so it describes no other record. */
  public void writeNeighbors(ArrayWriter out) {
    findings.memory().write(out, segment.refs());
    findings.leases().write(out, segment.refs());
  }

  /** Takes in the neighbors that were written for this very base. */
  public void readNeighbors(ArrayReader in) {
    findings.memory().read(in);
    findings.leases().read(in, segment.refs());
  }

  public static Base read(ArrayReader in, Blocks blocks) {
    Tree tree = Tree.read(in);
    Segment segment = Segment.read(in, tree.shape(), blocks);
    return new Base(new Findings(new Leases(), RowNumbering.read(in)), tree, segment);
  }
}
