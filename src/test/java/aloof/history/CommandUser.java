package aloof.history;

import aloof.server.local.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Loads, deletes, runs and reads with the {@code aloof} command, which it often kills. */
final class CommandUser implements Client {
  private static final int BAD_INPUT = 2;
  private static final Map<String, Integer> EXIT_CODES = Map.of("committed", 0, "incomplete", 3);

  private record Ended(int exit, String out) {}

  private final Session session;
  private final List<Writes> banks;
  private final Path scratch;

  /** How long each command last took, so that kills land near its end, where the work is. */
  private final Map<String, Long> usualMillis = new HashMap<>();

  CommandUser(Session session, List<Writes> banks, Path scratch) {
    this.session = session;
    this.banks = banks;
    this.scratch = scratch;
  }

  @Override
  public void step(Random random, BooleanSupplier going) throws IOException, InterruptedException {
    switch (random.nextInt(5)) {
      case 0, 1 -> write(banks.get(random.nextInt(banks.size())), random, going);
      case 2, 3 -> run(new Runner(session).ask(random), random);
      default -> show(null, command(session.newKey("q"), List.of("results"), Long.MAX_VALUE));
    }
  }

  private void write(Writes writes, Random random, BooleanSupplier going)
      throws IOException, InterruptedException {
    Event.Write write = writes.beginAny(random, false);
    String verb = write.rows() == null ? "delete" : "ingest";
    List<String> line =
        new ArrayList<>(List.of(verb, "--bank", write.bank(), "--key", write.key(), csv(write)));
    if (write.rows() != null) {
      // Its rows have no times, and may replace some that had.
      line.add("--accept-stripping");
    }
    Optional<Ended> ended = command(write.key(), line, lifeMillis(verb, random));
    if (ended.isEmpty() && going.getAsBoolean() && random.nextInt(4) > 0) {
      ended = command(write.key(), line, Long.MAX_VALUE);
    }
    if (ended.isPresent() && ended.get().exit() == 0) {
      JsonNode receipt = History.JSON.readTree(ended.get().out());
      writes.acknowledged(
          write.key(),
          receipt.get("position").asLong(),
          receipt.get("rows").asLong(),
          receipt.get(write.rows() == null ? "deleted" : "replaced").asLong());
    } else {
      writes.abandon(write);
    }
  }

  private void run(Event.Ask ask, Random random) throws IOException, InterruptedException {
    String line =
        "run --key %s --top %d --neighbors %d --method %s --deadline %ds"
                .formatted(
                    ask.key(),
                    ask.top(),
                    ask.neighbors(),
                    ask.method(),
                    ask.deadlineMillis() / 1000)
            + (ask.snapshot() == 0 ? "" : " --snapshot " + ask.snapshot())
            + (ask.cold() ? " --cold" : "");
    show(ask.key(), command(ask.key(), List.of(line.split(" ")), lifeMillis("run", random)));
  }

  private void show(String key, Optional<Ended> ended) {
    if (ended.isPresent()) {
      Run run = session.show(key, "command", ended.get().out());
      int exit = ended.get().exit();
      if (EXIT_CODES.containsKey(run.status()) ? exit != EXIT_CODES.get(run.status()) : exit == 0) {
        String what = "run %s is %s, with exit code %d".formatted(run.run(), run.status(), exit);
        session.history.add(new Event.Stuck(session.history.now(), what));
      }
    }
  }

  private long lifeMillis(String verb, Random random) {
    return random.nextBoolean() && usualMillis.containsKey(verb)
        ? (long) (usualMillis.get(verb) * random.nextDouble(0.6, 1))
        : Long.MAX_VALUE;
  }

  /** Empty if the command was killed or printed no result. */
  private Optional<Ended> command(String key, List<String> arguments, long lifeMillis)
      throws IOException, InterruptedException {
    List<String> line = new ArrayList<>(arguments);
    line.addAll(List.of("--json", "--cluster", session.cluster.dir().toString()));
    Path out = scratch.resolve("command.out");
    Path err = scratch.resolve("command.err");
    long start = session.history.now();
    Process process =
        Launcher.command(line).redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    try {
      if (!process.waitFor(lifeMillis, TimeUnit.MILLISECONDS)) {
        session.history.note("commands killed", key);
        return Optional.empty();
      }
    } finally {
      process.destroyForcibly().waitFor();
    }
    usualMillis.put(arguments.getFirst(), session.history.now() - start);
    String printed = Files.readString(out);
    if (printed.isBlank()) {
      String message = Files.readString(err);
      boolean crashed = message.contains("\tat ");
      boolean refused = crashed || process.exitValue() == BAD_INPUT || process.exitValue() == 0;
      session.history.add(new Event.Failure(session.history.now(), key, refused, message));
      return Optional.empty();
    }
    return Optional.of(new Ended(process.exitValue(), printed));
  }

  private String csv(Event.Write write) throws IOException {
    List<String> lines = new ArrayList<>();
    Stream<String> names = session.cluster.schema().features().stream().map(f -> f.name());
    lines.add(line("id", write.rows() == null ? Stream.of() : names));
    for (int i = 0; i < write.ids().size(); i++) {
      double[] values = write.rows() == null ? new double[0] : write.rows()[i];
      lines.add(line(write.ids().get(i), Arrays.stream(values).mapToObj(Double::toString)));
    }
    return Files.write(scratch.resolve("command.csv"), lines).toString();
  }

  private static String line(String first, Stream<String> rest) {
    return String.join(",", Stream.concat(Stream.of(first), rest).toList());
  }
}
