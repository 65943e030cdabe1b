package aloof.server.process;

import aloof.gateway.CoordinatorAddresses;
import aloof.gateway.Gateway;
import aloof.kernel.VectorSupport;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.CertificateReport;
import aloof.proto.FromBank;
import aloof.proto.ProcessConfig;
import aloof.proto.SeatHolder;
import aloof.proto.Seating;
import aloof.raft.membership.Seats;
import aloof.rpc.Credentials;
import aloof.rpc.Dialer;
import aloof.rpc.KeyChain;
import aloof.rpc.Link;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.TlsNetwork;
import aloof.rpc.Traffic;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import com.google.protobuf.StringValue;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks whether a machine is fit for the process in a config, running or not. It changes nothing,
 * and connects only to the addresses in that config.
 */
public final class Doctor {
  public enum Grade {
    OK,
    /** It may pass by itself, has time, only costs speed, or is the site's own choice. */
    WARN,
    FAIL
  }

  /** What was found and, unless all is well, what to do. */
  public record Finding(String check, Grade verdict, String text) {}

  /** Longer than a silent peer is waited for, so that a link which is still open is sound. */
  private static final Duration PATIENCE = Duration.ofSeconds(7);

  private static final long SKEW_NOTICED_SECONDS = 30;

  /** A gateway gives up a run this long after its deadline. */
  private static final long SKEW_HARMFUL_SECONDS = 300;

  private static final long LEAST_FREE_BYTES = 1L << 30;

  private final ProcessFiles files;
  private final ProcessConfig config;
  private final Path data;
  private final List<Finding> findings = new ArrayList<>();

  private Doctor(ProcessFiles files, @Nullable Path data) {
    this.files = files;
    this.config = files.config();
    this.data = files.data(data);
  }

  public static List<Finding> examine(Path config, @Nullable Path data) {
    Doctor doctor = new Doctor(ProcessFiles.read(config), data);
    Optional<Credentials> credentials = doctor.certificates();
    doctor.disk();
    doctor.files.trafficRecord(doctor.data).ifPresent(doctor::traffic);
    doctor.ports();
    credentials.ifPresent(doctor::peers);
    doctor.bursts();
    doctor.vectors();
    doctor.seal();
    return doctor.findings;
  }

  @FormatMethod
  private void report(
      String check, Grade verdict, @FormatString String format, @Nullable Object... arguments) {
    findings.add(new Finding(check, verdict, String.format(Locale.ROOT, format, arguments)));
  }

  private void checkSecret(Path key) throws IOException {
    if (Files.getPosixFilePermissions(key).contains(PosixFilePermission.OTHERS_READ)) {
      report("certificates", Grade.FAIL, "Any user can read %s. Run chmod 600 on it.", key);
    }
  }

  private Optional<Credentials> certificates() {
    Credentials credentials;
    try {
      credentials = files.credentials(data);
      files.requireMemberAuthorities();
      if (config.hasHttps()) {
        KeyChain.read(
            files.path(config.getHttps().getCertificate()), files.path(config.getHttps().getKey()));
        checkSecret(files.path(config.getHttps().getKey()));
      }
      checkSecret(files.path(config.getKey()));
    } catch (Refusal | IOException e) {
      report("certificates", Grade.FAIL, "%s Copy this machine's files again.", e.getMessage());
      return Optional.empty();
    }
    List<CertificateReport.Certificate> known = new ArrayList<>(Expiries.known(credentials));
    Optional<CertificateReport.Certificate> https = files.https(credentials.self().name());
    https.ifPresent(known::add);
    for (CertificateReport.Certificate certificate : known) {
      Expiries.warning(certificate)
          .ifPresent(
              warning ->
                  report(
                      "certificates",
                      Expiries.expired(certificate) ? Grade.FAIL : Grade.WARN,
                      "%s Renew it with 'aloof setup renew'.",
                      warning));
    }
    if (findings.isEmpty()) {
      report(
          "certificates",
          Grade.OK,
          "Those of %s hold until %s.",
          credentials.self().name(),
          Comparators.min(
              credentials.certificate().getNotAfter().toInstant(),
              https.map(each -> Instant.ofEpochMilli(each.getExpires())).orElse(Instant.MAX)));
    }
    if (credentials.certificate().getNotBefore().toInstant().toEpochMilli()
        > System.currentTimeMillis()) {
      report("clock", Grade.FAIL, "It is earlier than the certificate. Set it, with NTP.");
    }
    return Optional.of(credentials);
  }

  private void disk() {
    Path existing = nearestExisting(data);
    try {
      tryWriting(existing);
      if (existing.equals(data)) {
        var _ = DataFolder.requireCopy(data, config);
      }
      FileStore store = Files.getFileStore(existing);
      double free = (double) store.getUsableSpace() / (1 << 30);
      if (store.type().equals("tmpfs")) {
        report(
            "disk",
            config.getListenHost().equals("127.0.0.1") ? Grade.WARN : Grade.FAIL,
            "%s is in memory, and a restart empties it. Use a disk, unless this is a local trial.",
            data);
      } else if (store.getUsableSpace() < Math.max(LEAST_FREE_BYTES, store.getTotalSpace() / 20)) {
        report(
            "disk",
            store.getUsableSpace() < LEAST_FREE_BYTES ? Grade.FAIL : Grade.WARN,
            "%s has only %.1f GiB free. Free some, or add machines.",
            data,
            free);
      } else {
        report("disk", Grade.OK, "%s has %.1f GiB free.", data, free);
      }
    } catch (Refusal e) {
      report("disk", Grade.FAIL, "%s", e.getMessage());
    } catch (IOException e) {
      report(
          "disk",
          Grade.FAIL,
          "Can't write to %s (%s). Give the process's user a folder there.",
          existing,
          e);
    }
  }

  private void traffic(Path file) {
    Path folder = nearestExisting(file.resolveSibling(""));
    try {
      tryWriting(folder);
    } catch (IOException e) {
      report(
          "disk",
          Grade.FAIL,
          "Can't record the traffic in %s (%s), so nothing would cross. Change record_traffic.",
          folder,
          e);
    }
  }

  private static Path nearestExisting(Path folder) {
    return Files.exists(folder) ? folder : nearestExisting(folder.resolve("..").normalize());
  }

  private static void tryWriting(Path folder) throws IOException {
    Path probe = Files.createTempFile(folder, ".doctor", "");
    try {
      Files.write(probe, new byte[4096], StandardOpenOption.SYNC);
    } finally {
      Files.delete(probe);
    }
  }

  private void ports() {
    boolean running = DataFolder.isClaimed(data);
    port(
        "address", config.getListenHost(), Configs.address(config.getAddress()).getPort(), running);
    if (config.getMetricsPort() != 0) {
      port("metrics_port", files.metricsHost(), config.getMetricsPort(), running);
    }
    if (config.hasHttps()) {
      port("https port", config.getListenHost(), config.getHttps().getPort(), running);
    }
  }

  private void port(String setting, String host, int port, boolean running) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(host, port));
      if (running) {
        report(
            "ports", Grade.WARN, "The process runs, and doesn't listen on %d. See its log.", port);
      } else {
        report("ports", Grade.OK, "%d is free.", port);
      }
    } catch (IOException | IllegalArgumentException e) {
      if (running) {
        report("ports", Grade.OK, "%d is in use, and the process runs.", port);
      } else {
        report(
            "ports",
            Grade.FAIL,
            "Can't listen on %s:%d (%s). Stop what holds it, or change %s.",
            host,
            port,
            e.getMessage(),
            setting);
      }
    }
  }

  private void peers(Credentials credentials) {
    try (var scheduler = new ThreadScheduler();
        TlsNetwork network = files.network(credentials, new Traffic())) {
      Seats seats =
          new Seats(
              ProcessContext.site(config), ProcessContext.seatingFile(data).read(), _ -> true);
      Map<String, String> coordinators = coordinators(seats, network, scheduler);
      // A coordinator says nothing before the hello, so these links carry no message.
      Map<String, Link<FromBank>> links =
          Maps.toMap(
              coordinators.keySet(),
              name ->
                  network.open(
                      Objects.requireNonNull(coordinators.get(name)), Dialer.LINK, _ -> {}));
      long opened = scheduler.nanos();
      List<Long> skews = new ArrayList<>();
      for (SeatHolder member : seats.current().getHoldersList()) {
        if (!member.getName().equals(credentials.self().name())) {
          try {
            long theirs =
                scheduler
                    .join(
                        network.call(
                            member.getAddress(),
                            Expiries.REPORT,
                            Empty.getDefaultInstance(),
                            PATIENCE))
                    .getNow();
            skews.add((System.currentTimeMillis() - theirs) / 1000);
            report("peers", Grade.OK, "%s answers.", member.getName());
          } catch (Unavailable | Refusal e) {
            unreachable(network, member.getName(), member.getAddress(), e.getMessage());
          }
        }
      }
      links.forEach(
          (name, link) -> {
            if (scheduler.await(link.closed(), PATIENCE.minusNanos(scheduler.nanos() - opened))) {
              unreachable(
                  network,
                  name,
                  Objects.requireNonNull(coordinators.get(name)),
                  link.closeReason());
            } else {
              report("peers", Grade.OK, "%s answers.", name);
            }
          });
      if (!credentials.self().bank().isEmpty()) {
        admission(seats, network, scheduler);
      }
      clock(skews);
    }
  }

  /** The coordinators refuse a bank only after its hello, so the gateway that dials is asked. */
  private void admission(Seats seats, Network network, Scheduler scheduler) {
    askGateways(Gateway.REFUSAL, seats, network, scheduler)
        .map(StringValue::getValue)
        .filter(why -> !why.isEmpty())
        .findFirst()
        .ifPresent(why -> report("peers", Grade.FAIL, "%s", why));
  }

  /** One that doesn't answer gives the default. */
  private static <R extends Message> Stream<R> askGateways(
      Method<Empty, R> method, Seats seats, Network network, Scheduler scheduler) {
    return seats.addresses().stream()
        .map(
            gateway ->
                network
                    .call(gateway, method, method.request(), PATIENCE)
                    .exceptionally(_ -> method.reply()))
        .toList()
        .stream()
        .map(scheduler::join);
  }

  /** The config's addresses by name, with the moves that any of the bank's gateways knows of. */
  private Map<String, String> coordinators(Seats seats, Network network, Scheduler scheduler) {
    Map<String, String> addresses = new LinkedHashMap<>();
    config.getCoordinatorsList().forEach(peer -> addresses.put(peer.getName(), peer.getAddress()));
    if (!addresses.isEmpty()) {
      askGateways(CoordinatorAddresses.READ, seats, network, scheduler)
          .max(Comparator.comparingLong(Seating::getVersion))
          .map(CoordinatorAddresses::moved)
          .orElseThrow()
          .forEach(moved -> addresses.put(moved.getName(), moved.getAddress()));
    }
    return addresses;
  }

  /** Machines start in any order, and a host that refuses the connection is only yet to start. */
  private void unreachable(Network network, String name, String address, @Nullable String why) {
    report(
        "peers",
        network.refuses(address) ? Grade.WARN : Grade.FAIL,
        "Can't reach %s at %s: %s. If it runs, check firewalls, the proxy and both certificates, and that the hub has admitted a new bank.",
        name,
        address,
        String.valueOf(why).replaceFirst("\\.$", ""));
  }

  /** By the closest member, so that one with a wrong clock of its own doesn't count. */
  private void clock(List<Long> skews) {
    long skew = skews.stream().mapToLong(Math::abs).min().orElse(0);
    if (skew > SKEW_NOTICED_SECONDS) {
      report(
          "clock",
          skew > SKEW_HARMFUL_SECONDS ? Grade.FAIL : Grade.WARN,
          "It differs from the site's other machines by %d s. Set it, with NTP.",
          skew);
    } else if (findings.stream().noneMatch(finding -> finding.check().equals("clock"))) {
      report(
          "clock",
          Grade.OK,
          skews.isEmpty()
              ? "No other machine answers, to compare it with."
              : "It agrees with the site's other machines.");
    }
  }

  private void seal() {
    if (config.getCoordinatorsCount() > 0 && files.memberAuthorities().isEmpty()) {
      report(
          "seal",
          Grade.WARN,
          "A dishonest coordinator could read all candidates. Have every bank set member_authorities.");
    }
  }

  private void bursts() {
    if (restartsSlowly(Path.of("/proc/sys/net/ipv4"))) {
      report(
          "network",
          Grade.WARN,
          "After each pause TCP starts slowly, so a run's messages to other sites take up to six"
              + " times as long. Install deploy/60-aloof.conf in /etc/sysctl.d.");
    }
  }

  /** Linux leaves that to BBR, which keeps its pace over a pause. */
  static boolean restartsSlowly(Path settings) {
    try {
      return Files.readAllLines(settings.resolve("tcp_slow_start_after_idle")).equals(List.of("1"))
          && !Files.readAllLines(settings.resolve("tcp_congestion_control")).equals(List.of("bbr"));
    } catch (IOException _) {
      // Not Linux.
      return false;
    }
  }

  private void vectors() {
    int bits = VectorSupport.bits();
    if (!VectorSupport.suffices()) {
      report(
          "vectors",
          Grade.WARN,
          "The JVM lacks vectors or FMA, so runs use plain loops and are many times slower."
              + " Let this machine use AVX2 and FMA.");
    } else if (bits >= 256 || (bits == 128 && System.getProperty("os.arch").equals("aarch64"))) {
      report("vectors", Grade.OK, "The JVM uses vectors of %d bits.", bits);
    } else {
      report(
          "vectors",
          Grade.WARN,
          "The JVM uses vectors of only %d bits, so runs are slower. Let this machine use AVX2.",
          bits);
    }
  }
}
