package aloof.solve.protocol;

import aloof.proto.RungCount;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sums of {@link RungCount}s by name, in order of first mention. */
public final class Tallies {
  /** The rung of the records that only a verdict could settle. */
  public static final String DISCLOSED = "disclosed";

  private final Map<String, RungCount> byName = new LinkedHashMap<>();

  public synchronized Tallies add(String name, long settled, long open, long nanos) {
    return addAll(
        List.of(
            RungCount.newBuilder()
                .setName(name)
                .setSettled(settled)
                .setOpen(open)
                .setSeconds(nanos / 1e9)
                .build()));
  }

  public synchronized Tallies addAll(List<RungCount> counts) {
    for (RungCount count : counts) {
      byName.merge(
          count.getName(),
          count,
          (a, b) ->
              a.toBuilder()
                  .setSettled(a.getSettled() + b.getSettled())
                  .setOpen(a.getOpen() + b.getOpen())
                  .setSeconds(a.getSeconds() + b.getSeconds())
                  .build());
    }
    return this;
  }

  public synchronized List<RungCount> list() {
    return List.copyOf(byName.values());
  }
}
