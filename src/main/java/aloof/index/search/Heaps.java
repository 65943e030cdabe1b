package aloof.index.search;

/** Max-heaps of floats, held in slices of an array. */
final class Heaps {
  private Heaps() {}

  /** Replaces the largest of the {@code size} values from {@code at}. */
  static void replaceTop(float[] heap, int at, int size, float value) {
    int hole = 0;
    for (int child = 1; child < size; child = 2 * hole + 1) {
      if (child + 1 < size && heap[at + child + 1] > heap[at + child]) {
        child++;
      }
      if (heap[at + child] <= value) {
        break;
      }
      heap[at + hole] = heap[at + child];
      hole = child;
    }
    heap[at + hole] = value;
  }

  /** Adds to a heap that has {@code size} values so far. */
  static void add(float[] heap, int at, int size, float value) {
    int hole = size;
    for (; hole > 0 && heap[at + (hole - 1) / 2] < value; hole = (hole - 1) / 2) {
      heap[at + hole] = heap[at + (hole - 1) / 2];
    }
    heap[at + hole] = value;
  }
}
