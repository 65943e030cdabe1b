package aloof.storage.piece;

import static aloof.storage.piece.PieceShape.INT;
import static aloof.storage.piece.PieceShape.LONG;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A stored file's bytes, not yet verified. A mapped file that was cut short, or that the disk can't
 * read, raises InternalError, and one that is no longer mapped IllegalStateException. Here both
 * become {@link Damage}.
 */
final class PieceBytes {
  private static final ThreadLocal<byte[]> SCRATCH = ThreadLocal.withInitial(() -> new byte[0]);

  private final PieceName name;
  private final Consumer<Damage> onDamage;
  private final AtomicReference<@Nullable FileView> file;

  PieceBytes(PieceName name, MemorySegment file, Consumer<Damage> onDamage) {
    this(name, new FileView.InMemory(new Disk.Mapping(file, () -> true)), onDamage);
  }

  PieceBytes(PieceName name, FileView file, Consumer<Damage> onDamage) {
    this(name, new AtomicReference<>(file), onDamage);
  }

  private PieceBytes(
      PieceName name, AtomicReference<@Nullable FileView> file, Consumer<Damage> onDamage) {
    this.name = name;
    this.file = file;
    this.onDamage = onDamage;
  }

  /** The same file, also after {@link #repoint} and {@link #release}. */
  PieceBytes reportingTo(Consumer<Damage> other) {
    return new PieceBytes(name, file, other);
  }

  PieceName name() {
    return name;
  }

  /** Moves to a repaired copy, so that an index built on this object stays valid. */
  void repoint(FileView repaired) {
    file.set(repaired);
  }

  /** All later reads fail. */
  void release() {
    file.set(null);
  }

  long size() {
    return file().size();
  }

  /** The copy is at the start of an array that lasts until this thread's next copy. */
  byte[] copy(long at, int length) {
    byte[] scratch = SCRATCH.get();
    if (scratch.length < length) {
      scratch = new byte[length];
      SCRATCH.set(scratch);
    }
    copyTo(scratch, at, length);
    return scratch;
  }

  byte[] ownCopy(long at, int length) {
    byte[] copy = new byte[length];
    copyTo(copy, at, length);
    return copy;
  }

  private void copyTo(byte[] into, long at, int length) {
    try {
      MemorySegment.copy(file().slice(at, length), JAVA_BYTE, 0, into, 0, length);
      Paging.checkLastRead();
    } catch (InternalError | IllegalStateException | IOException e) {
      throw failure(e);
    }
  }

  /** A {@link #copy} that has this checksum. */
  byte[] checkedCopy(long at, int length, int checksum) {
    byte[] copy = copy(at, length);
    if (PieceShape.crc(copy, 0, length) != checksum) {
      throw damage("a block fails its checksum");
    }
    return copy;
  }

  void readInts(long at, int count, int[] into) {
    try {
      MemorySegment.copy(file().slice(at, 4L * count), INT, 0, into, 0, count);
      Paging.checkLastRead();
    } catch (InternalError | IllegalStateException | IOException e) {
      throw failure(e);
    }
  }

  int intAt(long at) {
    try {
      int value = file().slice(at, Integer.BYTES).get(INT, 0);
      Paging.checkLastRead();
      return value;
    } catch (InternalError | IllegalStateException | IOException e) {
      throw failure(e);
    }
  }

  long longAt(long at) {
    try {
      long value = file().slice(at, Long.BYTES).get(LONG, 0);
      Paging.checkLastRead();
      return value;
    } catch (InternalError | IllegalStateException | IOException e) {
      throw failure(e);
    }
  }

  /** See {@link Paging#fetch}. */
  void expect(long at, long length) {
    try {
      file().expect(at, length);
    } catch (IllegalStateException e) {
      throw failure(e);
    }
  }

  /** See {@link Paging#preload}. */
  void preload() {
    try {
      file().preload();
    } catch (IllegalStateException e) {
      throw failure(e);
    }
  }

  boolean isResident(long at, long length) {
    try {
      return file().isResident(at, length);
    } catch (IllegalStateException e) {
      throw failure(e);
    }
  }

  /** Reports the copy as damaged. */
  Damage damage(String why) {
    Damage damage = new Damage(name, why);
    onDamage.accept(damage);
    return damage;
  }

  private FileView file() {
    FileView now = file.get();
    if (now == null) {
      throw released();
    }
    return now;
  }

  private Damage failure(Throwable cause) {
    return cause instanceof IllegalStateException ? released() : damage("the disk failed");
  }

  /** Not reported: a file of this name may be here again, and sound. */
  private Damage released() {
    return new Damage(name, "this copy has been deleted");
  }
}
