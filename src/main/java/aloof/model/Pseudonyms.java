package aloof.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A bank's one-to-one mapping from its own ids to those that it stores, and that other sites see.
 * It is a cipher, so there is no table to keep. An integer stays an integer. A text is padded to
 * 16, 32 or 48 bytes, and spelled in base64url.
 */
public final class Pseudonyms {
  public static final int KEY_BYTES = 32;
  public static final int MAX_TEXT_BYTES = 47;

  /** Leaves every id as it is. */
  public static final Pseudonyms NONE = new Pseudonyms(ByteString.EMPTY, 0);

  private static final int PAD_TO = 16;
  private static final byte END_MARK = (byte) 0x80;

  private final ByteString key;
  private final long madeAt;

  /** Loaders use many short-lived threads, so ciphers are lent and not kept by thread. */
  private final Queue<Ff1> idle = new ConcurrentLinkedQueue<>();

  private Pseudonyms(ByteString key, long madeAt) {
    this.madeAt = madeAt;
    this.key = key;
  }

  public static Pseudonyms of(ByteString key) {
    return of(key, 0);
  }

  /** With the bank's last position before the key. */
  public static Pseudonyms of(ByteString key, long madeAt) {
    return key.isEmpty() ? NONE : new Pseudonyms(key, madeAt);
  }

  /** Whether the records at this position were stored without this key. */
  public boolean cameAfter(long position) {
    return areOn() && position <= madeAt;
  }

  /**
   * Tells keys apart, and is 0 without one. A key is 256 random bits, so this doesn't reveal it.
   */
  public long digest() {
    return areOn() ? Hashing.sha256().hashBytes(key.toByteArray()).asLong() | 1 : 0;
  }

  /** The same mapping, for a thread that uses it too often to contend with others. */
  public Pseudonyms unshared() {
    return of(key, madeAt);
  }

  public boolean areOn() {
    return !key.isEmpty();
  }

  /** Replaces the first {@code count}. */
  public long[] hide(long[] ids, int count) {
    return !areOn()
        ? ids
        : with(
            cipher -> {
              for (int i = 0; i < count; i++) {
                ids[i] = Longs.fromByteArray(cipher.encrypt(Longs.toByteArray(ids[i])));
              }
              return ids;
            });
  }

  public long hide(long id) {
    return areOn() ? hide(new long[] {id}, 1)[0] : id;
  }

  public long reveal(long stored) {
    return areOn()
        ? Longs.fromByteArray(with(cipher -> cipher.decrypt(Longs.toByteArray(stored))))
        : stored;
  }

  /** For the UTF-8 of a text id. */
  public byte[] hide(byte[] id) {
    if (!areOn()) {
      return id;
    }
    if (id.length > MAX_TEXT_BYTES) {
      throw new Refusal("With pseudonyms, a text id has 1 to 47 bytes.");
    }
    byte[] padded = Arrays.copyOf(id, PAD_TO * Math.ceilDiv(id.length + 1, PAD_TO));
    padded[id.length] = END_MARK;
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encode(this.<byte[]>with(cipher -> cipher.encrypt(padded)));
  }

  /** Leaves a text as it is if it is plainly none of this key's pseudonyms. */
  public byte[] reveal(byte[] stored) {
    if (!areOn() || !new String(stored, UTF_8).matches("[\\w-]{22}([\\w-]{21}){0,2}")) {
      return stored;
    }
    byte[] padded = with(cipher -> cipher.decrypt(Base64.getUrlDecoder().decode(stored)));
    int end = padded.length - 1;
    while (end > 0 && padded[end] == 0) {
      end--;
    }
    byte[] id = Arrays.copyOf(padded, end);
    return padded[end] == END_MARK && ByteString.copyFrom(id).isValidUtf8() ? id : stored;
  }

  private <T> T with(Function<Ff1, T> work) {
    Ff1 cipher = Objects.requireNonNullElseGet(idle.poll(), () -> new Ff1(key.toByteArray()));
    try {
      return work.apply(cipher);
    } finally {
      idle.add(cipher);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Pseudonyms that && key.equals(that.key) && madeAt == that.madeAt;
  }

  @Override
  public int hashCode() {
    return key.size();
  }

  @Override
  public String toString() {
    return areOn() ? "on" : "off";
  }
}
