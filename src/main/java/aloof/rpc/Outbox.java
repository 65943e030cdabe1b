package aloof.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * What waits for one socket. Frames and small messages pass the large ones, which leave in order
 * and in parts. For the socket's thread alone.
 */
final class Outbox {
  /** It stays in the processor's cache from the copy through TLS to the kernel. */
  private static final int BATCH_BYTES = 128 << 10;

  private static final int SMALL_BYTES = 16 << 10;

  /** {@code gone} runs when it has left, or is dropped. */
  private record Item(int id, Parcel parcel, Runnable gone) {}

  private final Queue<Frame> frames = new ArrayDeque<>();
  private final Queue<Item> small = new ArrayDeque<>();
  private final Queue<Item> inOrder = new ArrayDeque<>();
  private final Queue<Frame> last = new ArrayDeque<>(1);

  boolean isEmpty() {
    return frames.isEmpty() && small.isEmpty() && inOrder.isEmpty() && last.isEmpty();
  }

  void addLast(Frame frame) {
    last.add(frame);
  }

  /** It leaves before any message that is added later. */
  void add(Frame frame) {
    frames.add(frame);
  }

  /** Messages with id 0 keep their order. */
  void add(int id, Parcel parcel, Runnable gone) {
    (id != 0 && parcel.size <= SMALL_BYTES ? small : inOrder).add(new Item(id, parcel, gone));
  }

  void drop(int id) {
    for (Queue<Item> queue : List.of(small, inOrder)) {
      for (Item item : List.copyOf(queue)) {
        if (item.id() == id) {
          queue.remove(item);
          item.gone().run();
        }
      }
    }
  }

  void clear() {
    List<Item> all = new ArrayList<>(small);
    all.addAll(inOrder);
    frames.clear();
    last.clear();
    small.clear();
    inOrder.clear();
    all.forEach(item -> item.gone().run());
  }

  /** The next bytes to send. Large messages get at least half of them. */
  ByteBuf take(ByteBufAllocator allocator) {
    ByteBuf out =
        allocator.directBuffer(
            inOrder.isEmpty() ? 512 : Math.min(BATCH_BYTES, 512 + inOrder.peek().parcel().left()));
    while (!frames.isEmpty()) {
      frames.remove().writeTo(out);
    }
    List<Runnable> gone = new ArrayList<>();
    fill(out, small, BATCH_BYTES / 2, gone);
    fill(out, inOrder, BATCH_BYTES, gone);
    if (small.isEmpty() && inOrder.isEmpty() && !last.isEmpty()) {
      last.remove().writeTo(out);
    }
    gone.forEach(Runnable::run);
    return out;
  }

  private static void fill(ByteBuf out, Queue<Item> queue, int upTo, List<Runnable> gone) {
    while (!queue.isEmpty() && out.writerIndex() + Frame.HEADER_BYTES < upTo) {
      Item item = queue.element();
      item.parcel().writePart(out, item.id(), upTo - out.writerIndex() - Frame.HEADER_BYTES);
      if (item.parcel().left() == 0) {
        gone.add(queue.remove().gone());
      }
    }
  }
}
