package aloof.raft;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;

/**
 * The part of a state machine's state that stays on disk: named files, each written whole. They are
 * replicated state like the rest. A snapshot lists them by digest, a member that is sent one first
 * fetches the files that it lacks, and a damaged file is fetched again from another member.
 *
 * <p>Only {@link StateMachine#apply} and {@link StateMachine#restore} may change them. When {@code
 * restore} is called, the files are already those of the saved state. Any thread may read.
 *
 * <p>A file takes about 200 bytes of heap and is read whole, so a good size is 10 KB to 10 MB.
 */
public interface BulkFiles {
  /** Adds or replaces a file. Never fails: on a full disk the bytes wait in memory. */
  void put(String name, ByteString bytes);

  /** Removes a file, if there is one. Its bytes are erased at the log's next snapshot. */
  void delete(String name);

  /**
   * A file's bytes, checked against their digest, or empty if no file has this name.
   *
   * @throws aloof.model.Unavailable if the file is damaged and no other member can supply it
   */
  Optional<ByteString> read(String name);

  boolean contains(String name);

  /** The names that start with the prefix, in rising order. */
  List<String> names(String prefix);
}
