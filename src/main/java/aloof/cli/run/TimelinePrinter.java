package aloof.cli.run;

import static aloof.cli.common.Text.format;

import aloof.ledger.RunJson;
import aloof.ledger.TimelineJson;
import aloof.ledger.TimelineJson.LaneTrack;
import aloof.ledger.TimelineJson.Shares;
import aloof.ledger.TimelineJson.TimelineLane;
import aloof.ledger.TimelineJson.TimelinePhase;
import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A timeline as text for people. */
final class TimelinePrinter {
  private static final String SHARES = "compute  send  disk other  host  wait";

  /** A slice is drawn as waiting unless something else took this much of it. */
  private static final double LEAST_DRAWN = 0.2;

  private TimelinePrinter() {}

  static String text(TimelineJson timeline) {
    List<String> lines = new ArrayList<>();
    lines.add(
        format(
            "Run %s, %s, %.2f s, by %s. Times are seconds from its request.",
            timeline.run(),
            RunJson.word(timeline.status()),
            timeline.seconds(),
            timeline.bank() == null ? "bank" : "the machines of " + timeline.bank()));
    lines.add("");
    lines.add(
        format("%-18s %8s %8s %8s  %s  %s", "phase", "half", "90%", "last", SHARES, "last one"));
    timeline.phases().forEach(phase -> lines.add(row(phase)));
    Shares whole = timeline.shares();
    if (whole != null) {
      lines.add(format("%-45s  %s", "the whole run", shares(whole)));
      if (timeline.coordinator() != null) {
        lines.add(format("%-45s  %s", "the coordinator meanwhile", shares(timeline.coordinator())));
      }
      lines.add(
          format(
              "%nMachines waited for their own bank %.0f%% of the run, for other banks %.0f%% and for the coordinator %.0f%%.",
              100 * whole.waitingFor().ownBank(),
              100 * whole.waitingFor().otherBanks(),
              100 * whole.waitingFor().coordinator()));
      lines.add("");
      lines.addAll(chart(timeline));
    }
    if (!timeline.stragglers().isEmpty()) {
      lines.add("");
    }
    timeline.stragglers().forEach(one -> lines.add(one.name() + ": " + one.reason()));
    return lines.stream().map(line -> line.stripTrailing() + "\n").collect(Collectors.joining());
  }

  private static String row(TimelinePhase phase) {
    return format(
        "%-18s %8.2f %8.2f %8.2f  %s  %s%s",
        phase.name(),
        phase.half(),
        phase.ninety(),
        phase.last(),
        shares(phase.shares()),
        phase.lastOne(),
        phase.why() == null ? "" : " (" + phase.why() + ")");
  }

  private static String shares(@Nullable Shares shares) {
    return Strings.padStart(
        shares == null
            ? ""
            : DoubleStream.of(
                    shares.computing(),
                    shares.sending(),
                    shares.disk(),
                    shares.otherPrograms(),
                    shares.lostToHost(),
                    shares.waiting())
                .mapToObj(share -> format("%5.0f%%", 100 * share))
                .collect(Collectors.joining()),
        SHARES.length(),
        ' ');
  }

  private static List<String> chart(TimelineJson timeline) {
    int width = timeline.lanes().stream().mapToInt(lane -> lane.name().length()).max().orElse(0);
    List<String> lines = new ArrayList<>();
    lines.add(
        "The run: # computing, > sending, d disk, o other programs, ! lost to the host, . waiting");
    for (TimelineLane lane : timeline.lanes()) {
      lines.add(
          Strings.padEnd(lane.name(), width + 2, ' ')
              + (lane.tracks().isEmpty() ? "no record" : strip(lane.tracks().getLast())));
    }
    return lines;
  }

  private static String strip(LaneTrack track) {
    return IntStream.range(0, track.waiting().size())
        .mapToObj(slice -> sign(track, slice))
        .collect(Collectors.joining());
  }

  private static String sign(LaneTrack track, int slice) {
    var all =
        List.of(
            Map.entry("#", track.computing().get(slice)),
            Map.entry(">", track.sending().get(slice)),
            Map.entry("d", track.disk().get(slice)),
            Map.entry("!", track.lostToHost().get(slice)),
            Map.entry("o", track.otherPrograms().get(slice)));
    // On a shared host other programs would hide the rest, so the first that is large enough wins.
    return all.stream()
        .filter(each -> each.getValue() >= LEAST_DRAWN)
        .findFirst()
        .map(Map.Entry::getKey)
        .orElse(track.waiting().get(slice) > 0 ? "." : " ");
  }
}
