package aloof.rpc;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.util.List;

/**
 * What a connection is for. In every release its frame's first line is the version.
 *
 * @param copy the {@link CopyId} that it is meant for, or empty for any
 * @param purpose {@link #CALLS}, {@link #RAFT}, or the method of a link
 */
record Hello(String version, String copy, String purpose) {
  static final String CALLS = "calls";
  static final String RAFT = "raft";

  /** In this release's version. */
  Hello(String copy, String purpose) {
    this(Protocol.version(purpose), copy, purpose);
  }

  static Hello of(Frame frame) {
    List<String> lines = Splitter.on('\n').splitToList(frame.text());
    return new Hello(lines.getFirst(), Iterables.get(lines, 1, ""), Iterables.get(lines, 2, ""));
  }

  Frame toFrame() {
    return new Frame(Frame.Kind.HELLO, 0, 0, String.join("\n", version, copy, purpose));
  }
}
