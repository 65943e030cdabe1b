package aloof.ingest;

import aloof.ingest.table.Listener;
import java.nio.file.Path;
import java.util.UUID;

/** Where loads get their keys. The bank counts two loads with one key as one. */
public interface LoadKeys {
  /** A key in use. */
  interface Key extends AutoCloseable {
    String value();

    /** Whether it has just been drawn, so that no earlier attempt can have stored anything. */
    default boolean isNew() {
      return false;
    }

    /** Takes a new value if this one is only a leftover of an earlier attempt, and says if so. */
    default boolean renew() {
      return false;
    }

    /** The load is acknowledged or aborted, so that no later one may resume it. */
    default void forget() {}

    @Override
    default void close() {}
  }

  /** {@code fingerprint} is equal for two attempts at one load. */
  Key take(String fingerprint);

  /** The caller's own key, which makes a repeated load a no-op with the first one's receipt. */
  static LoadKeys given(String key) {
    return new Given(key);
  }

  record Given(String value) implements LoadKeys {
    @Override
    public Key take(String fingerprint) {
      return () -> value;
    }
  }

  /** No load resumes. */
  static LoadKeys random() {
    return fingerprint -> given(UUID.randomUUID().toString()).take(fingerprint);
  }

  /** Random keys, each kept in the folder until its load ends, so that a load that died resumes. */
  static LoadKeys keptIn(Path folder, String bank, Listener listener) {
    return fingerprint -> KeptKey.take(folder, bank + "\n" + fingerprint, listener);
  }
}
