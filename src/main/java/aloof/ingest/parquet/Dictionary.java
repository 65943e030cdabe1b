package aloof.ingest.parquet;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.util.Objects;

/** A column chunk's distinct values, left in their page. */
final class Dictionary {
  private static final int CODES_AT_ONCE = 1024;

  private final ByteBuffer page;
  private final int width;

  /** Where each value starts, if their lengths vary. */
  private final int[] starts;

  private final int size;
  private final int[] codes = new int[CODES_AT_ONCE];

  Dictionary(ByteBuffer page, int size, int width) {
    checkState(
        size >= 0 && size <= page.remaining() / (width == 0 ? Integer.BYTES : width),
        "a dictionary has fewer values than its header says");
    this.page = page;
    this.size = size;
    this.width = width;
    starts = new int[width == 0 ? size : 0];
    for (int code = 0; code < starts.length; code++) {
      starts[code] = page.position();
      page.position(page.getInt() + page.position());
    }
  }

  PageValues decode(ByteBuffer data) {
    int bits = data.get();
    var runs = new RleDecoder(data, bits);
    return (out, at, count) -> {
      for (int done = 0; done < count; done += CODES_AT_ONCE) {
        int step = Math.min(CODES_AT_ONCE, count - done);
        runs.read(codes, step);
        switch (width) {
          case Integer.BYTES -> lookUpInts(out.fixed, at + done, step);
          case Long.BYTES -> lookUpLongs(out.fixed, at + done, step);
          default -> lookUpBytes(out, at + done, step);
        }
      }
    };
  }

  private void lookUpInts(ByteBuffer out, int at, int count) {
    for (int i = 0; i < count; i++) {
      out.putInt((at + i) * Integer.BYTES, page.getInt(code(i) * Integer.BYTES));
    }
  }

  private void lookUpLongs(ByteBuffer out, int at, int count) {
    for (int i = 0; i < count; i++) {
      out.putLong((at + i) * Long.BYTES, page.getLong(code(i) * Long.BYTES));
    }
  }

  private void lookUpBytes(LeafValues out, int at, int count) {
    for (int i = 0; i < count; i++) {
      if (width == 0) {
        out.blobs[at + i] = PageValues.blob(page.position(starts[code(i)]));
      } else {
        page.get(code(i) * width, out.bytes, (at + i) * width, width);
      }
    }
  }

  private int code(int i) {
    return Objects.checkIndex(codes[i], size);
  }
}
